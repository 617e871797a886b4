"""Stands in for round-robin DNS: the first of the loopback addresses in GATEWAY_HOSTS resolves to each in turn."""

import itertools
import os
import socket

hosts, counter, resolve_host = os.environ["GATEWAY_HOSTS"].split(), itertools.count(), socket.getaddrinfo


def resolve_in_turn(host, *arguments, **keywords):
    if host == hosts[0] and arguments[:1] == (int(os.environ["GATEWAY_PORT"]),):
        host = hosts[(os.getpid() + next(counter)) % len(hosts)]
    return resolve_host(host, *arguments, **keywords)


socket.getaddrinfo = resolve_in_turn
