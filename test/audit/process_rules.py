"""Rules for error codes, logs and exits, and those that show that the faults and the lies happened."""
import json
import re
from collections import Counter

from audit_record import RETRYABLE_CODES, Cases, Record, register_rule

EXPECTED_CODES = {
    "send": {"insufficient_coins", "no_exact_coins", "not_owned", "idempotency_key_reused"},
    "receive": {"spent", "already_received", "wrong_amount", "no_change", "transfer_pending", "outcome_unknown"},
    "cancel": {"spent", "not_owned"},
    "rotate": {"not_owned"},
    "mint": {"spent"},
    "transfer": {"insufficient_coins", "no_change", "transfer_returned"},
    "check": {"not_owned"},
    "repair": {"not_owned"},
    "balance": {"unauthorized"},
}
RESTORED_CODES = {"not_found", "outcome_unknown", "restored_coins", "unknown_cursor", "spent"}
LIES = (
    "anti_entropy", "catch_up", "certificate", "check_report", "double_vote", "endorsement", "fix_result", "free_ids",
    "heartbeat", "incarnation", "load", "notice", "proposal", "query_report", "relayed_tickets", "reply_header",
    "round", "scan", "ticket", "ticket_check", "vote_report",
)


@register_rule(lambda record: record.calls["send"][0].update(code="internal"))
def check_error_code_is_expected(record: Record) -> Cases:
    for call in record.entries["call"]:
        kind, code = call["request"]["kind"], call["code"]
        is_expected = code == "ok" or code in RETRYABLE_CODES or code in EXPECTED_CODES.get(kind, ())
        yield is_expected or not record.is_intact(call["node"]) and code in RESTORED_CODES, call


@register_rule(lambda record: record.entries["exit"].append({"name": "server-00"}))
def check_no_process_crashes(record: Record) -> Cases:
    for entry in record.entries["exit"]:
        yield False, entry
    for name, text in record.logs.items():
        yield not re.search(r"panic|fatal error|goroutine \d+ \[", text), name


@register_rule(lambda record: record.logs.update(file="audit-key-1"))
def check_log_has_no_secret(record: Record) -> Cases:
    for name, text in record.logs.items():
        yield not re.search(r"lodestone-payment-|audit-key-|audit-token-|audit-password-|whsec_", text), name


@register_rule(lambda record: record.entries["alerts"][0].update(alerts={"0 store_damaged": 1}))
def check_honest_fleet_raises_no_alert(record: Record) -> Cases:
    lying_start = record.get_phase_start("lying")
    for entry in record.entries["alerts"]:
        if entry["end"] < lying_start:
            yield not entry["alerts"], entry


def count_confirmed_faults(record: Record) -> Counter[str]:
    return Counter(entry["name"] for entry in record.entries["fault"] if entry["is_confirmed"])


@register_rule(lambda record: [entry.update(is_confirmed=False) for entry in record.entries["fault"]])
def check_each_fault_happened(record: Record) -> Cases:
    counts = count_confirmed_faults(record)
    for entry in record.entries["planned_faults"]:
        for name in entry["names"]:
            yield counts[name] > 0, name


@register_rule(lambda record: [entry.update(saved_probe_count=0) for entry in record.entries["fault"]])
def check_holders_of_a_saved_coin_were_rolled_back(record: Record) -> Cases:
    yield any(entry.get("saved_probe_count") for entry in record.entries["fault"]), "saved_probe_count"


def count_lies(record: Record) -> Counter[str]:
    counts = Counter[str]()
    for text in record.logs.values():
        for report in re.findall(r"^lies: (\{.*\})$", text, re.MULTILINE):
            counts.update(json.loads(report))
    return counts


@register_rule(lambda record: record.logs.clear())
def check_each_lie_was_sent(record: Record) -> Cases:
    counts = count_lies(record)
    for name in LIES:
        if re.search(record.entries["setup"][0]["lies"], name):
            yield counts[name] > 0, name


@register_rule(lambda record: record.entries["relay_use"].clear())
def check_separate_relays_carried_repairs(record: Record) -> Cases:
    name = 'relay_events_total{event="fix_forwarded"}'
    yield any(entry["sums"].get(name) for entry in record.entries["relay_use"]), name


@register_rule(lambda record: record.calls["balance"].clear())
def check_record_is_complete(record: Record) -> Cases:
    yield record.entries["phase"][-1]["name"] == "end", "the last phase"
    wallets = {call["wallet"] for call in record.select_calls("balance", "check", tag="final")}
    for kind in ("check", "coins", "balance", "history", "gap"):
        yield {call["wallet"] for call in record.select_results(kind, tag="final")} == wallets, kind
    nodes = {name for name, node in record.nodes.items() if node["interface"] != "go"}
    yield {call["node"] for call in record.select_results("event-log", tag="final")} == nodes, "event-log"
