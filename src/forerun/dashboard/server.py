"""Serves the page and its data on loopback. Every path starts with a random token."""

import asyncio
import os
import re
import secrets
from collections.abc import Callable
from importlib.resources import files
from pathlib import PurePath

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from forerun.client.status.monitor import ClusterMonitor
from forerun.cluster.ports import LOOPBACK_HOST
from forerun.dashboard.queries import DashboardQueries, Parameters
from forerun.errors import ForerunError, InvalidInputError

# Any other host name means DNS rebinding. Any port is accepted, because an SSH tunnel may change it.
_HOST_HEADER_PATTERN = re.compile(r"(127\.0\.0\.1|localhost|\[::1\])(:\d+)?")
_CONTENT_TYPES = {".html": "text/html", ".css": "text/css", ".js": "text/javascript", ".svg": "image/svg+xml"}
_RESPONSE_HEADERS = {
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; base-uri 'none'; "
        "form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"
    ),
    "Cache-Control": "no-store",
    "Cross-Origin-Resource-Policy": "same-origin",
    "Referrer-Policy": "no-referrer",
    "X-Content-Type-Options": "nosniff",
}


async def run_dashboard(monitor: ClusterMonitor, port: int, on_listening: Callable[[str], object]) -> None:
    """Serve until cancelled. port=0 selects a free port. on_listening receives the page's URL, token included."""
    token = secrets.token_urlsafe(24)
    queries = DashboardQueries(monitor)
    runner = web.AppRunner(_create_application(queries, token), access_log=None, shutdown_timeout=1)
    await runner.setup()
    try:
        try:
            await web.TCPSite(runner, LOOPBACK_HOST, port).start()
        except OSError as error:
            reason = os.strerror(error.errno or 0)
            raise InvalidInputError(f"cannot listen on {LOOPBACK_HOST}:{port}: {reason}") from error
        on_listening(f"http://{LOOPBACK_HOST}:{runner.addresses[0][1]}/{token}/")
        await asyncio.Event().wait()
    finally:
        queries.close()
        await runner.cleanup()


def _create_application(queries: DashboardQueries, token: str) -> web.Application:
    assets = {path.name: path.read_bytes() for path in files("forerun.dashboard").joinpath("static").iterdir()}

    @web.middleware
    async def check_access(request: web.Request, handler: Handler) -> web.StreamResponse:
        if not _HOST_HEADER_PATTERN.fullmatch(request.headers.get("Host", "")):
            raise web.HTTPForbidden(text="The Host header must name 127.0.0.1, [::1] or localhost.")
        if not secrets.compare_digest(request.match_info.get("token", "").encode(errors="replace"), token.encode()):
            raise web.HTTPForbidden(text="The URL has no valid token. Open the URL that `forerun dashboard` printed.")
        return await handler(request)

    async def redirect_to_page(request: web.Request) -> web.Response:
        raise web.HTTPFound(f"/{token}/")

    async def get_asset(request: web.Request) -> web.Response:
        name = request.match_info["name"] or "index.html"
        if name not in assets:
            raise web.HTTPNotFound
        return web.Response(body=assets[name], content_type=_CONTENT_TYPES[PurePath(name).suffix], charset="utf-8")

    async def get_answer(request: web.Request) -> web.Response:
        if (name := request.match_info["name"]) not in queries.handlers:
            raise web.HTTPNotFound
        try:
            parameters = msgspec.convert(dict(request.query), Parameters, strict=False)
            return web.json_response(body=await queries.run_query(name, parameters))
        except msgspec.ValidationError as error:
            return web.Response(status=400, text=str(error))
        except ForerunError as error:
            return web.Response(status=404 if isinstance(error, InvalidInputError) else 503, text=str(error))

    async def add_headers(request: web.Request, response: web.StreamResponse) -> None:
        response.headers.update(_RESPONSE_HEADERS)

    application = web.Application(middlewares=[check_access])
    application.on_response_prepare.append(add_headers)
    application.router.add_get("/{token}", redirect_to_page)
    application.router.add_get("/{token}/api/{name}", get_answer)
    application.router.add_get("/{token}/{name:.*}", get_asset)
    return application
