"""Visits every state of startup_model.py breadth-first, and checks that each can reach one in which all stores serve.

python -m tests.unit.store.startup_search STORE_COUNT FAULT_COUNT WRITE_COUNT [OPTIONS]
"""

import argparse
import gc
import logging
import multiprocessing
from array import array
from functools import partial
from typing import NamedTuple

import numpy as np

from tests.unit.store.startup_encoding import StateEncoder, UnknownValueError
from tests.unit.store.startup_model import Model, ViolationError, list_forked_models
from tests.unit.store.startup_reductions import is_converging, reduce_final_state

logger = logging.getLogger(__name__)

_MIN_CHUNK_STATES = 250
_CHUNKS_PER_PROCESS = 4
_forked_search = None


class Expansion(NamedTuple):
    parents: dict[bytes, int]  # The key of each successor, and the index of a state that leads to it.
    edges: array  # For each step of a recovery, the index of its state and that of its successor within parents.
    deferred_indices: list[int]  # States that only the parent process can expand.


class Search:
    """States are visited in the order of the faults that they need, so each is expanded with the most faults left."""

    def __init__(self, model, process_count=1):
        self._model = model
        self._process_count = process_count
        self._encoder = StateEncoder()
        self._keys = [self._encoder.encode_state(model.initial_state)]
        self._indices = {self._keys[0]: 0}
        self._parents = array("i", [0])
        self._edges = []  # Pairs of arrays: sources and targets.

    def explore_states(self):
        """Return the number of states. Raises ViolationError, with the steps that lead to the violation."""
        start_index = 0
        for remaining_faults in range(self._model.fault_count, -1, -1):
            first_index = start_index
            while frontier := range(start_index, len(self._keys)):
                self._visit_successors(frontier, False, remaining_faults == 0)
                start_index = frontier.stop
                logger.info("remaining_faults=%d states=%d", remaining_faults, len(self._keys))
            if remaining_faults:
                self._visit_successors(range(first_index, start_index), True, remaining_faults == 1)
        self._check_recovery()
        return len(self._keys)

    def list_states(self):
        return map(self._encoder.decode_state, self._keys)

    def expand_states(self, is_fault, is_last_layer, indices):
        parents, offsets, edges, deferred_indices = {}, {}, array("i"), []
        for index in indices:
            try:
                successors = list(self._list_successors(index, is_fault, is_last_layer))
            except UnknownValueError:
                deferred_indices.append(index)
                continue
            except ViolationError as error:
                raise ViolationError(f"{error} after: {self._describe_path(index)}") from None
            for _, is_recovery_step, key in successors:
                if key not in offsets:
                    offsets[key], parents[key] = len(offsets), index
                if is_recovery_step:
                    edges.extend((index, offsets[key]))
        return Expansion(parents, edges, deferred_indices)

    def _list_successors(self, index, is_fault, is_last_layer):
        state = self._get_state(index)
        if is_fault:
            transitions = ((label, False, successor) for label, successor in self._model.list_faults(state))
        else:
            transitions = self._model.list_transitions(state)
        has_history = state.logs[0] == self._model.initial_state.logs[0]
        for label, is_recovery_step, successor in transitions:
            successor = self._model.collect_options(successor)
            if not (has_history or is_converging(successor)):
                raise ViolationError(f"{label} disrupted a generation that had a quorum")
            if is_last_layer:
                successor = self._model.collect_options(reduce_final_state(successor))  # It may end a decision.
            yield label, is_recovery_step, self._encoder.encode_state(successor)

    def _visit_successors(self, indices, is_fault, is_last_layer):
        while self._process_count > 1 and len(indices) > _MIN_CHUNK_STATES * self._process_count:
            size = max(_MIN_CHUNK_STATES, len(indices) // (self._process_count * _CHUNKS_PER_PROCESS) + 1)
            chunks, indices = [indices[start : start + size] for start in range(0, len(indices), size)], []
            with multiprocessing.get_context("fork").Pool(self._process_count, self._initialize_fork) as pool:
                for expansion in pool.imap(partial(expand_in_fork, is_fault, is_last_layer), chunks):
                    self._add_expansion(expansion)
                    indices += expansion.deferred_indices
            # A sample numbers most of the new values, so that the next forks can expand the other states.
            sample = slice(None, None, len(indices) // _MIN_CHUNK_STATES + 1)
            self._add_expansion(self.expand_states(is_fault, is_last_layer, indices[sample]))
            del indices[sample]
        self._add_expansion(self.expand_states(is_fault, is_last_layer, indices))

    def _initialize_fork(self):
        global _forked_search
        _forked_search, self._encoder.is_frozen = self, True

    def _add_expansion(self, expansion):
        targets = array("i")
        for key, parent in expansion.parents.items():
            targets.append(self._indices.setdefault(key, len(self._keys)))
            if targets[-1] == len(self._keys):
                self._keys.append(key)
                self._parents.append(parent)
        edges = np.asarray(expansion.edges)
        self._edges.append((edges[::2].copy(), np.asarray(targets)[edges[1::2]]))

    def _check_recovery(self):
        has_step, can_recover = np.zeros((2, len(self._keys)), bool)
        for sources, _ in self._edges:
            has_step[sources] = True
        for index in np.flatnonzero(~has_step):
            can_recover[index] = self._model.is_final(self._get_state(index))
        previous_count = 0
        while (count := can_recover.sum()) > previous_count:
            previous_count = count
            for sources, targets in reversed(self._edges):
                can_recover[sources[can_recover[targets]]] = True
        if not can_recover[index := can_recover.argmin()]:
            path = self._describe_path(index)
            raise ViolationError(f"the stores never serve again after: {path}\n{self._get_state(index)}")

    def _get_state(self, index):
        return self._encoder.decode_state(self._keys[index])

    def _describe_path(self, index):
        self._encoder.is_frozen = False
        labels = []
        while index:
            key, index = self._keys[index], self._parents[index]
            modes = ((is_fault, is_last_layer) for is_last_layer in (True, False) for is_fault in (False, True))
            successors = (successor for mode in modes for successor in self._list_successors(index, *mode))
            labels.append(next(label for label, _, successor_key in successors if successor_key == key))
        return ", ".join(reversed(labels))


def expand_in_fork(*arguments):
    return _forked_search.expand_states(*arguments)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("store_count", "fault_count", "write_count"):
        parser.add_argument(name, type=int)
    parser.add_argument("--exclusion", action="store_true")
    parser.add_argument("--stale-promise", type=int, default=0)
    parser.add_argument("--stall", action="store_true")
    parser.add_argument("--forks", action="store_true", help="search every ForkedModel instead, without writes")
    parser.add_argument("--processes", type=int, default=1)
    arguments = vars(parser.parse_args())
    process_count = arguments.pop("processes")
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    gc.disable()  # A collection in a forked process would copy its parent's memory.
    if arguments.pop("forks"):
        models = list_forked_models(arguments["store_count"], arguments["fault_count"])
    else:
        models = [Model(**arguments)]
    print(sum(Search(model, process_count).explore_states() for model in models), "states")


if __name__ == "__main__":
    main()
