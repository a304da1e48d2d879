"""The job on Flower's Message API, with no rounds: every site always has two tasks waiting."""

import time

import job
from flwr.app import Array, ArrayRecord, ConfigRecord, Context, Message, RecordDict
from flwr.clientapp import ClientApp
from flwr.serverapp import Grid, ServerApp

server = ServerApp()
client = ClientApp()


@client.train()
def predict(task: Message, context: Context) -> Message:
    site = str(context.node_config["name"])
    job.work(site)
    content = {"batch": ArrayRecord({"values": Array(job.predictions())}), "from": ConfigRecord({"site": site})}
    return Message(RecordDict(content), reply_to=task)


@server.main()
def gather(grid: Grid, context: Context) -> None:
    sums = job.Sums()
    asked: dict[str, int] = {}
    while True:
        waiting = list(asked.values())
        nodes = [node for node in grid.get_node_ids() for _ in range(2 - waiting.count(node))]
        tasks = [Message(RecordDict({"task": ConfigRecord({"n": time.time_ns()})}), node, "train") for node in nodes]
        asked |= {task: node for task, node in zip(grid.push_messages(tasks), nodes, strict=False) if task}
        replies = list(grid.pull_messages(list(asked)))
        for reply in replies:
            asked.pop(reply.metadata.reply_to_message_id, None)
            if reply.has_error():
                job.note("errors", reply.error.reason)
            else:
                sums.add(reply.content["from"]["site"], reply.content["batch"]["values"].numpy())
        if not replies:
            time.sleep(0.05)
