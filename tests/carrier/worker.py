"""A process that runs the user agents of a share of the calls."""

import asyncio
import contextlib
import gc
import os
import time

from tests.carrier.call import CallRunner
from tests.carrier.media import MediaClock
from tests.carrier.sip import SipStack
from tests.carrier.sockets import SocketFactory
from tests.carrier.topology import PROXIES, get_address, get_networks


class Worker:
    """Puts the record of each finished call into the queue `records`."""

    def __init__(self, seed, namespaces, worker_index, worker_count, records):
        self.seed, self.records, self.clock = seed, records, MediaClock()
        self.stacks = {
            name: SipStack(SocketFactory(name, namespace, worker_index, worker_count))
            for name, namespace in namespaces.items()
        }
        self.tasks = asyncio.TaskGroup()

    def start_task(self, coroutine):
        return self.tasks.create_task(coroutine)

    async def run_sequences(self, sequences):
        errors = []
        asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context))
        for stack in self.stacks.values():
            await stack.start_transports(
                [get_address(proxy, network) for proxy in PROXIES for network in get_networks(proxy)]
            )
        async with asyncio.TaskGroup() as background_tasks:
            clock_task = background_tasks.create_task(self.clock.run_ticks())
            async with self.tasks:
                start_time = time.monotonic()
                for calls in sequences:
                    await asyncio.sleep(start_time + calls[0].start_seconds - time.monotonic())
                    self.start_task(self.run_sequence(calls))
            clock_task.cancel()
        if errors:
            raise RuntimeError(errors[0]["message"]) from errors[0].get("exception")

    async def run_sequence(self, calls):
        media = None
        for call, next_call in zip(calls, [*calls[1:], None]):
            runner = CallRunner(self, call, media, keeps_media=next_call is not None)
            logs = {agent: agent.media.log for agent in runner.agents}
            await runner.run_call()
            if next_call:
                await asyncio.sleep(next_call.redial_seconds)
            media = runner.caller.media
            self.start_task(self.report_call(runner, logs))

    async def report_call(self, runner, logs):
        self.records.put(await runner.make_record(logs))


def run_worker(sequences, *worker_arguments):
    # A garbage collection or a wait for the CPU would pause all media. Linux schedules by session first.
    gc.disable()
    os.setsid()
    with contextlib.suppress(PermissionError):
        os.nice(-10)
    asyncio.run(Worker(*worker_arguments).run_sequences(sequences))
