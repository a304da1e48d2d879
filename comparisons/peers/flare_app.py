"""The job on NVIDIA FLARE, twice: as tasks that sites answer, and as calls that they make with the Collab API."""

import queue
import time

import job
from nvflare.apis.controller_spec import Task
from nvflare.apis.executor import Executor
from nvflare.apis.impl.controller import Controller
from nvflare.apis.shareable import Shareable
from nvflare.collab import collab


class Predict(Executor):
    def execute(self, task_name, shareable, fl_ctx, abort_signal):
        job.work(fl_ctx.get_identity_name())
        return Shareable({"values": job.predictions()})


class Gather(Controller):
    """No rounds: every site always has two tasks waiting."""

    def start_controller(self, fl_ctx):
        self.sums, self.due = job.Sums(), queue.SimpleQueue()

    def stop_controller(self, fl_ctx):
        pass

    def control_flow(self, abort_signal, fl_ctx):
        for client in 2 * fl_ctx.get_engine().get_clients():
            self.due.put(client.name)
        while not abort_signal.triggered:
            self.send(Task("predict", Shareable(), result_received_cb=self.received), fl_ctx, [self.due.get()])

    def received(self, client_task, fl_ctx):
        self.sums.add(client_task.client.name, client_task.result["values"])
        client_task.result = None
        self.due.put(client_task.client.name)


class Server:
    @collab.main
    def main(self):
        self.sums = job.Sums()
        collab.clients(timeout=3600).push()

    @collab.publish
    def upload(self, values):
        self.sums.add(collab.caller, values)


class Site:
    @collab.publish
    def push(self):
        values = job.predictions()
        while not collab.is_aborted:
            job.work(collab.site_name)
            while not collab.is_aborted:
                try:
                    collab.server(timeout=60).upload(values)
                    print("upload returned", flush=True)
                    break
                except Exception as error:
                    job.note("errors", repr(error))
                    time.sleep(1)
