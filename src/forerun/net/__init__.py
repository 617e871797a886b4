"""Framing, mutual TLS, connections and RPC."""
