"""The messages between schedulers, workers and clients."""
