"""The Prometheus endpoint of a store or a scheduler, served with mutual TLS."""

from collections.abc import AsyncIterator, Callable, Iterable
from contextlib import asynccontextmanager, suppress

from msgspec import Struct

from forerun.errors import AccessDeniedError, ForerunError
from forerun.net.access import READERS, identify_peer
from forerun.net.address import parse_address
from forerun.net.tls import Credentials, Role, build_context, create_context

_JOB_READERS = {*READERS, Role.STORE, Role.SCHEDULER}  # The labels name jobs.


class Sample(Struct, frozen=True):
    """The current value of the metric forerun_<name>. A name that ends in _total is a counter, any other a gauge."""

    name: str
    description: str
    value: float
    labels: dict[str, str] = {}


def build_expiry_sample(expiry_time: float) -> Sample:
    return Sample("certificate_expiry_timestamp_seconds", "When the first certificate in use expires.", expiry_time)


@asynccontextmanager
async def serve_metrics(
    address: str | None, credentials: Credentials, get_samples: Callable[[], Iterable[Sample]]
) -> AsyncIterator[None]:
    """Serve /metrics within the context, unless address is None. Each scrape calls get_samples on the event loop."""
    if address is None:
        yield
        return
    # Imported on demand, so that a node without metrics starts sooner.
    from aiohttp import web
    from prometheus_client import CollectorRegistry, Metric, ProcessCollector, generate_latest
    from prometheus_client.registry import Collector

    class SampleCollector(Collector):
        def collect(self) -> Iterable[Metric]:
            metrics: dict[str, Metric] = {}
            for sample in get_samples():
                name = f"forerun_{sample.name}"
                if name not in metrics:
                    kind = "counter" if name.endswith("_total") else "gauge"
                    metrics[name] = Metric(name.removesuffix("_total"), sample.description, kind)
                metrics[name].add_sample(name, sample.labels, sample.value)
            return metrics.values()

    async def handle_scrape(request: web.Request) -> web.Response:
        if (session := request.get_extra_info("ssl_object")) is None:
            raise web.HTTPForbidden(text="the connection has closed")
        try:
            with suppress(ConnectionError):  # The certificate for Prometheus has no role.
                identify_peer(session).check_access(_JOB_READERS, credentials.tracker.membership, "a metrics request")
        except AccessDeniedError as error:
            raise web.HTTPForbidden(text=str(error)) from None
        return web.Response(body=generate_latest(registry), headers={"Content-Type": "text/plain; version=0.0.4"})

    context = build_context(credentials, True)
    # Selects the latest certificate for each connection.
    context.sni_callback = lambda session, *_: setattr(session, "context", create_context(credentials, True))
    registry = CollectorRegistry()
    registry.register(SampleCollector())
    ProcessCollector(registry=registry)
    application = web.Application()
    application.router.add_get("/metrics", handle_scrape)
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=1)
    await runner.setup()
    try:
        try:
            await web.TCPSite(runner, *parse_address(address), ssl_context=context).start()
        except OSError as error:
            raise ForerunError(f"cannot serve metrics on {address}: {error}") from error
        yield
    finally:
        await runner.cleanup()
