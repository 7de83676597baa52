"""Rules for the event log, webhooks, failovers, tokens and gaps."""
import json
from collections import defaultdict

from audit_record import (
    RETRYABLE_CODES,
    Cases,
    Entry,
    Record,
    find_entry,
    register_rule,
)


def collect_events(record: Record, tag: str) -> dict[str, list[Entry]]:
    events: dict[str, list[Entry]] = defaultdict(list)
    for call in record.select_results("event-log", tag=tag):
        events[call["node"]] += call["result"]["events"]
    return events


def remove_page(record: Record, tag: str) -> None:
    pages = record.select_results("event-log", tag=tag)
    find_entry(pages, lambda call: call["node"] == "database" and call["result"]["events"])["result"]["events"] = []


@register_rule(lambda record: remove_page(record, "follow"))
def check_follower_gets_each_event_once_and_in_order(record: Record) -> Cases:
    """After a restore the follower starts over, so its last events must be the whole log."""
    followed = collect_events(record, "follow")
    for node, events in collect_events(record, "final").items():
        suffix = followed[node] if record.is_intact(node) else followed[node][-len(events):]
        yield suffix == events, f"{node}: the follower has {len(followed[node])} events, the log {len(events)}"


@register_rule(lambda record: [entry.update(is_accepted=False) for entry in record.entries["webhook"][::20]])
def check_webhooks_deliver_the_log_in_order(record: Record) -> Cases:
    delivered: dict[str, dict[str, Entry]] = defaultdict(dict)
    for entry in record.entries["webhook"]:
        for event in entry["page"]["events"] if entry["is_accepted"] else []:
            delivered[entry["node"]].setdefault(event["id"], event)
    for node, events in collect_events(record, "final").items():
        stored_ids = {event["id"] for event in events}
        received = [event for event in delivered[node].values() if record.is_intact(node) or event["id"] in stored_ids]
        yield received == events, f"{node}: the webhooks have {len(received)} events, the log {len(events)}"


@register_rule(lambda record: [entry.update(id="same") for entry in record.entries["webhook"][:50]])
def check_repeated_webhook_has_the_same_events(record: Record) -> Cases:
    first_entries: dict[tuple[str, str], Entry] = {}
    for entry in record.entries["webhook"]:
        first = first_entries.setdefault((entry["node"], entry["id"]), entry)
        if first is not entry:
            yield first["page"]["events"] == entry["page"]["events"], entry["node"], entry["id"], entry["end"]


@register_rule(lambda record: record.entries["webhook"][0].update(is_signed=False))
def check_webhook_is_signed(record: Record) -> Cases:
    for entry in record.entries["webhook"]:
        yield entry["is_signed"], entry["node"], entry["id"]


@register_rule(lambda record: collect_events(record, "final")["database"][0].update(type="other"))
def check_event_id_never_recurs(record: Record) -> Cases:
    pages = [(call["node"], call["result"]) for call in record.select_results("event-log")]
    first_events: dict[tuple[str, str], Entry] = {}
    for node, page in pages + [(entry["node"], entry["page"]) for entry in record.entries["webhook"]]:
        for event in page["events"]:
            first = first_events.setdefault((node, event["id"]), event)
            if first is not event:
                yield first == event, first, event


@register_rule(lambda record: remove_page(record, "final"))
def check_latest_event_equals_the_history(record: Record) -> Cases:
    for node, events in collect_events(record, "final").items():
        latest = {
            (f"{node}/{event.get('wallet', 'w0')}", event["operation"]["id"]): event["operation"]
            for event in events if "operation" in event
        }
        stored = {
            (wallet, item["id"]): item for wallet, history in record.histories.items() for item in history
            if wallet.startswith(node + "/") and item["kind"] != "repair"
        }
        # A restored backup has no events of its earlier operations.
        for key in latest.keys() | stored.keys() if record.is_intact(node) else latest.keys():
            yield latest.get(key) == stored.get(key), key, latest.get(key), stored.get(key)


@register_rule(lambda record: collect_events(record, "final")["file"][0].update(payment="lodestone-payment-1:"))
def check_event_has_no_payment(record: Record) -> Cases:
    for node, events in collect_events(record, "final").items():
        yield "lodestone-payment" not in json.dumps(events), node


def select_takeovers(record: Record) -> list[Entry]:
    return [entry for entry in record.entries["fault"] if "takeover_duration" in entry]


@register_rule(lambda record: select_takeovers(record)[0].update(takeover_duration=5.1))
def check_standby_takes_over_within_5_seconds(record: Record) -> Cases:
    for entry in select_takeovers(record):
        yield entry["takeover_duration"] <= 5, entry


@register_rule(lambda record: record.select_calls("balance", tag="replaced_token")[0].update(code="ok"))
def check_no_daemon_accepts_a_replaced_token(record: Record) -> Cases:
    for call in record.select_calls("balance", tag="replaced_token"):
        if call["code"] not in RETRYABLE_CODES:
            yield call["code"] == "unauthorized", call


@register_rule(lambda record: record.select_results("gap", is_intact=True)[0]["result"].update(is_open=True))
def check_intact_wallet_has_no_gap(record: Record) -> Cases:
    for call in record.select_results("gap", "host_gap", is_intact=True):
        yield not call["result"]["is_open"] and not call["result"].get("cause"), call


def select_restores(record: Record) -> list[Entry]:
    return [entry for entry in record.entries["fault"] if "previous_gap" in entry]


@register_rule(lambda record: select_restores(record)[0].update(is_gap_open=False))
def check_lost_commits_begin_a_gap(record: Record) -> Cases:
    for entry in select_restores(record):
        yield entry["is_gap_open"] and entry["gap"] != entry["previous_gap"], entry
