"""Loads a record, indexes it, and registers the rules that check it.

A version is a coin ID and a generation. An intact wallet is one whose node is never restored.
"""
import json
import math
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import cached_property
from pathlib import Path
from typing import Any

Entry = dict[str, Any]
Version = tuple[int, int]
# A case is whether a rule holds for it, followed by what a violation's message shows.
Cases = Iterator[tuple[Any, ...]]

RETRYABLE_CODES = {
    "lost", "no_quorum", "timeout", "busy", "result_unavailable", "shutting_down", "unavailable",
    "transfer_unfinished",
}


class Record:
    """The indexes are built at their first use, so a mutation may change the entries before that."""

    def __init__(self, directory: Path) -> None:
        self.entries: dict[str, list[Entry]] = defaultdict(list)
        self.calls: dict[str, list[Entry]] = defaultdict(list)
        with (directory / "record.jsonl").open() as lines:
            for entry in sorted(map(json.loads, lines), key=lambda entry: entry["end"]):
                self.entries[entry["kind"]].append(entry)
                if entry["kind"] == "call":
                    self.calls[entry["request"]["kind"]].append(entry)
        self.logs = {path.stem: path.read_text(errors="replace") for path in (directory / "logs").iterdir()}
        self.nodes = {entry["name"]: entry for entry in self.entries["node"]}
        self.payments: dict[str, list[list[int]]] = {
            entry["digest"]: entry["coins"] for entry in self.entries["payment"]
        }

    def is_intact(self, wallet_or_node: str) -> bool:
        return not self.nodes[wallet_or_node.split("/")[0]]["is_restored"]

    def is_hosted(self, wallet: str) -> bool:
        return self.nodes[wallet.split("/")[0]]["interface"].endswith("host")

    def select_calls(self, *kinds: str, tag: str | None = None, is_intact: bool = False) -> list[Entry]:
        return [
            call for kind in kinds for call in self.calls[kind]
            if (tag is None or call["request"].get("tag") == tag) and (not is_intact or self.is_intact(call["node"]))
        ]

    def select_results(self, *kinds: str, tag: str | None = None, is_intact: bool = False) -> list[Entry]:
        return [call for call in self.select_calls(*kinds, tag=tag, is_intact=is_intact) if "result" in call]

    def group_by_key(self, *kinds: str, is_intact: bool = False) -> dict[str, list[Entry]]:
        groups = defaultdict(list)
        for call in self.select_calls(*kinds, is_intact=is_intact):
            if call["request"].get("tag") != "reused_key":
                groups[call["request"]["key"]].append(call)
        return groups

    def compute_amount(self, digest: str) -> int:
        return sum(value for _, _, value in self.payments[digest])

    def list_versions(self, digest: str | None) -> list[Version]:
        return [(coin, generation) for coin, generation, _ in self.payments[digest]] if digest else []

    @cached_property
    def issued_payments(self) -> list[tuple[Entry, Entry]]:
        """Lists each answer that has a payment: the call, and the send, change or refund."""
        sends = [(call, call["result"]) for call in self.select_results("send")]
        return sends + [
            (call, repayment) for call in self.select_results("receive")
            if (repayment := get_repayment(call)) and "payment" in repayment
        ]

    @cached_property
    def payers(self) -> dict[Version, str]:
        return {
            version: call["wallet"]
            for call, sent in self.issued_payments for version in self.list_versions(sent["payment"])
        }

    @cached_property
    def digests_by_id(self) -> dict[tuple[str, int], str]:
        return {(call["wallet"], sent["id"]): sent["payment"] for call, sent in self.issued_payments}

    def list_spent_versions(self, call: Entry) -> list[Version]:
        """Returns the versions of the payment that a receive or a cancel names, if it names one."""
        request = call["request"]
        digest = request.get("payment") or self.digests_by_id.get((call["wallet"], request.get("payment_id")))
        return self.list_versions(digest)

    @cached_property
    def attempts(self) -> dict[Version, list[Entry]]:
        """Maps a version to the receives and cancels of its payment, whatever their answers."""
        attempts = defaultdict(list)
        for call in self.select_calls("receive", "cancel"):
            for version in self.list_spent_versions(call):
                attempts[version].append(call)
        return attempts

    @cached_property
    def outcomes(self) -> dict[Version, list[tuple[Entry, str]]]:
        """Maps a version to the outcomes that calls reported for spending it. A mint spends generation 0."""
        outcomes = defaultdict(list)
        for call in self.select_results("receive", "cancel", "mint"):
            generations = dict(self.list_spent_versions(call))
            for item in call["result"]["coins"]:
                generation = 0 if call["request"]["kind"] == "mint" else generations.get(item["id"])
                if generation is not None:
                    outcomes[item["id"], generation].append((call, item["outcome"]))
        return outcomes

    def list_saves(self, version: Version, kind: str) -> list[Entry]:
        return [
            call for call, outcome in self.outcomes.get(version, [])
            if outcome == "saved" and call["request"]["kind"] == kind
        ]

    @cached_property
    def owners(self) -> dict[Version, dict[str, float]]:
        """Maps a version to each wallet that claimed to own it, and the time of its first claim."""
        owners: dict[Version, dict[str, float]] = defaultdict(dict)

        def add_owner(version: Version, call: Entry) -> None:
            times = owners[version]
            times[call["wallet"]] = min(call["end"], times.get(call["wallet"], math.inf))

        for (coin, generation), outcomes in self.outcomes.items():
            for call, outcome in outcomes:
                if outcome in ("saved", "already_received"):
                    add_owner((coin, generation + 1), call)
        for call, sent in self.issued_payments:
            for version in self.list_versions(sent["payment"]):
                add_owner(version, call)
        for call in self.select_results("coins"):
            for item in call["result"]["coins"]:
                if item["state"] != "incoming":
                    add_owner((item["id"], item["generation"]), call)
        return dict(owners)

    @cached_property
    def save_times(self) -> dict[int, list[tuple[float, int]]]:
        times = defaultdict(list)
        for (coin, generation), owners in self.owners.items():
            times[coin].append((min(owners.values()), generation))
        return times

    def get_saved_generation(self, coin: int, time: float) -> int:
        """Returns the highest generation of coin that a wallet reported as its own before time."""
        return max((generation for end, generation in self.save_times[coin] if end < time), default=0)

    @cached_property
    def histories(self) -> dict[str, list[Entry]]:
        histories: dict[str, list[Entry]] = defaultdict(list)
        for call in self.select_results("history"):
            histories[call["wallet"]] += call["result"]["operations"]
        return histories

    @cached_property
    def final_balances(self) -> dict[str, int]:
        return {
            call["wallet"]: sum(call["result"][name] for name in ("owned", "sent", "rotating"))
            for call in self.select_results("balance", tag="final")
        }

    def get_phase_start(self, name: str) -> float:
        return next((entry["end"] for entry in self.entries["phase"] if entry["name"] == name), math.inf)


def get_repayment(call: Entry) -> Entry | None:
    result = call.get("result", {})
    return result.get("change") or result.get("refund")


Rule = Callable[[Record], Cases]
Mutation = Callable[[Record], object]
RULES: dict[str, tuple[Rule, Mutation]] = {}


def register_rule(mutation: Mutation) -> Callable[[Rule], Rule]:
    """Registers the decorated rule, which must reject a record after mutation has changed it."""

    def register(rule: Rule) -> Rule:
        RULES[rule.__name__.removeprefix("check_")] = rule, mutation
        return rule

    return register


def find_entry(entries: list[Entry], condition: Callable[[Entry], object] = bool) -> Entry:
    """Returns the last of entries that meets condition. A mutation uses it to select its target."""
    return next(entry for entry in reversed(entries) if condition(entry))
