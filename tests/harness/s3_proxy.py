"""An HTTP proxy in front of an S3Server that records requests and injects faults. It holds each body in memory."""

import math
import re
import socket
import struct
import threading
from contextlib import closing, suppress
from dataclasses import dataclass, field
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import unquote

from forerun.cluster.ports import LOOPBACK_HOST

FAULT_KINDS = {
    "delay": "forwards the request after delay_s, or once the fault is removed",
    "down": "resets the connection before it reads the body",
    "throttle": "answers 503 SlowDown",
    "conflict": "answers 409 ConditionalRequestConflict",
    "expired": "answers 400 ExpiredToken",
    "error_in_200": "answers 200 with an InternalError in the body, as S3 may for a copy",
    "empty_200": "answers 200 without a body, as S3 may if it fails after it has sent the status",
    "drop_request": "resets the connection after half of the request's body",
    "drop_response": "forwards the request, and resets the connection after half of the response's body",
    "flip_upload": "flips a bit of the request's body",
    "flip_download": "flips a bit of the response's body",
    "late_upload": "resets the connection after the body, and forwards the request in deliver_late_uploads",
}
_ERRORS = {
    "throttle": (503, "SlowDown"),
    "conflict": (409, "ConditionalRequestConflict"),
    "expired": (400, "ExpiredToken"),
    "error_in_200": (200, "InternalError"),
}
_HOP_HEADERS = {"connection", "content-length", "expect", "transfer-encoding"}


@dataclass
class Request:
    method: str  # "COPY" for a PUT with a copy source.
    bucket: str
    key: str
    query: str
    headers: dict[str, str]
    body_bytes: int
    response_bytes: int = 0
    status: int | None = None  # The server's.
    fault_kinds: tuple[str, ...] = ()


@dataclass(eq=False)
class Fault:
    kind: str
    method: str | None
    key: str
    count: float
    skip: int
    delay_s: float
    hit_count: int = 0
    removed: threading.Event = field(default_factory=threading.Event)

    def remove(self):
        self.removed.set()


class S3Proxy:
    """A context manager. Signatures stay valid, because the Host header is forwarded unchanged."""

    def __init__(self, server, tls_context=None):
        self.requests = []
        self.late_uploads = []
        self._faults = []
        self._lock = threading.Lock()
        self._server_port = server.port
        self._listener = _Listener((LOOPBACK_HOST, 0), _Handler)
        self._listener.proxy = self
        if tls_context:
            self._listener.socket = tls_context.wrap_socket(self._listener.socket, server_side=True)
        self.endpoint_url = f"{'https' if tls_context else 'http'}://{LOOPBACK_HOST}:{self._listener.server_port}"
        self.environment = server.environment | {"AWS_ENDPOINT_URL": self.endpoint_url}

    def __enter__(self):
        threading.Thread(target=self._listener.serve_forever, args=(0.02,), daemon=True).start()
        return self

    def __exit__(self, *exception_info):
        self.remove_faults()
        self._listener.shutdown()
        self._listener.server_close()

    def add_fault(self, kind, method=None, key="", count=math.inf, skip=0, delay_s=3600):
        """Apply one of FAULT_KINDS to count requests with method and a key that the regular expression key finds.

        The first skip such requests pass. Several faults can apply to one request. Returns the Fault.
        """
        assert kind in FAULT_KINDS, kind
        method = method or {"flip_upload": "PUT", "late_upload": "PUT", "flip_download": "GET"}.get(kind)
        key = key or ("." if kind == "flip_download" else "")  # Not listings.
        self._faults.append(fault := Fault(kind, method, key, count, skip, delay_s))
        return fault

    def remove_faults(self):
        for fault in self._faults:
            fault.remove()

    def deliver_late_uploads(self):
        """Forward the requests that late_upload has kept, and return the server's statuses."""
        uploads, self.late_uploads = self.late_uploads, []
        return [self.forward_request(*upload)[0].status for upload in uploads]

    def forward_request(self, method, path, headers, body):
        with closing(HTTPConnection(LOOPBACK_HOST, self._server_port, timeout=120)) as connection:
            with suppress(ConnectionError):  # The server may refuse a request before it has read the body.
                connection.request(method, path, body or None, headers)
            response = connection.getresponse()
            return response, response.read()

    def match_faults(self, request):
        matches = {}
        with self._lock:
            for fault in self._faults:
                is_active = fault.hit_count < fault.count and not fault.removed.is_set()
                if is_active and fault.method in (None, request.method) and re.search(fault.key, request.key):
                    fault.skip -= 1
                    if fault.skip < 0:
                        fault.hit_count += 1
                        matches[fault.kind] = fault
            request.fault_kinds = tuple(matches)
            self.requests.append(request)
        return matches


class _Listener(ThreadingHTTPServer):
    request_queue_size = 1024


class _Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *arguments):
        pass

    def handle(self):
        with suppress(ConnectionError):
            super().handle()

    def handle_request(self):
        proxy, size = self.server.proxy, int(self.headers.get("Content-Length", 0))
        path, _, query = self.path.partition("?")
        bucket, _, key = unquote(path[1:]).partition("/")
        headers = {name: value for name, value in self.headers.items() if name.lower() not in _HOP_HEADERS}
        method = "COPY" if "x-amz-copy-source" in self.headers else self.command
        faults = proxy.match_faults(request := Request(method, bucket, key, query, headers, size))
        if "down" in faults:
            self.reset_connection()
        body = self.rfile.read(size // 2 if "drop_request" in faults else size)
        if "drop_request" in faults or len(body) < size:
            self.reset_connection()
        if "flip_upload" in faults:
            body = _flip_bit(body)
        if "delay" in faults:
            faults["delay"].removed.wait(faults["delay"].delay_s)
        if "late_upload" in faults:
            proxy.late_uploads.append((self.command, self.path, headers, body))
            self.reset_connection()
        if "empty_200" in faults:
            self.send_reply(200, [], 0, b"")
            return
        for kind in faults.keys() & _ERRORS.keys():
            status, code = _ERRORS[kind]
            body = f"<Error><Code>{code}</Code><Message>injected</Message></Error>".encode()
            self.send_reply(status, [], len(body), body)
            return
        response, body = proxy.forward_request(self.command, self.path, headers, body)
        request.status, request.response_bytes = response.status, len(body)
        if "flip_download" in faults and response.status in (200, 206):
            body = _flip_bit(body)
        size = int(response.getheader("Content-Length", len(body)))
        if "drop_response" in faults:
            if body:
                self.send_reply(response.status, response.getheaders(), size, body[: size // 2])
            self.reset_connection()
        self.send_reply(response.status, response.getheaders(), size, body)

    do_DELETE = do_GET = do_HEAD = do_POST = do_PUT = handle_request  # noqa: N815

    def send_reply(self, status, headers, size, body):
        self.send_response_only(status)
        for name, value in headers:
            if name.lower() not in _HOP_HEADERS:
                self.send_header(name, value)
        self.send_header("Content-Length", str(size))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def reset_connection(self):
        self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        raise ConnectionAbortedError


def _flip_bit(data):
    damaged = bytearray(data)
    if damaged:
        damaged[len(damaged) // 2] ^= 1
    return bytes(damaged)
