"""`order` reaches the job of a workflow."""

from forerun.job.format.codec import decode_graph

WORKFLOW = """
task greet { input { Int number } command <<< echo ~{number} >>> output { File text = stdout() } }
workflow main { scatter (number in [1, 2]) { call greet { input: number } } output { Array[File] texts = greet.text } }
"""


def test_calls_are_due_in_the_order_of_their_scatter(run_source, client, monkeypatch):
    submit, submitted = client.submit, []
    monkeypatch.setattr(client, "submit", lambda job, **options: submitted.append(job) or submit(job, **options))
    assert len(run_source(WORKFLOW, order="groups").outputs["main.texts"]) == 2
    compiled = submitted[0].compiled
    first, second = decode_graph(compiled.blobs[compiled.manifest.graph_digests[0]]).positions
    assert first < second
