"""Rules for who owns a coin: the four promises of README.md, and the outcomes of docs/wallet.md."""
import math
from collections import defaultdict

from audit_record import Cases, Entry, Record, Version, find_entry, register_rule


def find_receive(record: Record, outcome: str) -> Entry:
    return find_entry(
        record.select_results("receive", is_intact=True),
        lambda call: all(item["outcome"] == outcome for item in call["result"]["coins"]),
    )


def add_copy_of_receive(record: Record, key: str = "other", **changes: object) -> None:
    call = find_receive(record, "saved")
    record.calls["receive"].append({**call, "request": {**call["request"], "key": key}, **changes})


@register_rule(lambda record: add_copy_of_receive(record, wallet="idle/w0"))
def check_generation_has_one_owner(record: Record) -> Cases:
    for version, owners in record.owners.items():
        yield len(owners) == 1, version, owners


@register_rule(add_copy_of_receive)
def check_coin_is_credited_to_one_key(record: Record) -> Cases:
    for version in record.outcomes:
        saves = record.list_saves(version, "receive") + record.list_saves(version, "mint")
        if saves:
            yield len({call["request"]["key"] for call in saves}) == 1, version, *saves


def report_failed_cancel_as_saved(record: Record) -> None:
    for call in record.select_results("cancel", is_intact=True):
        for item in call["result"]["coins"]:
            item["outcome"] = "saved"


@register_rule(report_failed_cancel_as_saved)
def check_cancel_excludes_receive(record: Record) -> Cases:
    for version in record.outcomes:
        for call in record.list_saves(version, "cancel"):
            if record.is_intact(call["node"]):
                yield not record.list_saves(version, "receive"), version, call, *record.list_saves(version, "receive")


def report_saved_coins_as(record: Record, outcome: str) -> None:
    for call in record.select_results("receive", is_intact=True)[::7]:
        for item in call["result"]["coins"]:
            item["outcome"] = outcome


@register_rule(lambda record: report_saved_coins_as(record, "taken"))
def check_taken_coin_is_not_the_payees(record: Record) -> Cases:
    for (coin, generation), outcomes in record.outcomes.items():
        for call, outcome in outcomes:
            wallet = call["wallet"]
            is_refusal = call["request"]["kind"] == "receive" and outcome in ("taken", "uncertain")
            if is_refusal and record.is_intact(wallet) and record.payers[coin, generation] != wallet:
                yield wallet not in record.owners.get((coin, generation + 1), {}), (coin, generation), call


@register_rule(lambda record: report_saved_coins_as(record, "taken"))
def check_taken_coin_has_a_rival(record: Record) -> Cases:
    cancel_starts: dict[tuple[str, int], float] = defaultdict(lambda: math.inf)
    for call in record.calls["cancel"]:
        for coin in call["request"].get("coins", []):
            cancel_starts[call["wallet"], coin] = min(call["start"], cancel_starts[call["wallet"], coin])
    for version, outcomes in record.outcomes.items():
        for call, outcome in outcomes:
            if outcome not in ("taken", "uncertain") or version[1] == 0:
                continue
            payer = record.payers[version]
            if record.is_intact(payer) and record.is_intact(call["node"]):
                has_rival = cancel_starts[payer, version[0]] < call["end"] or any(
                    other["request"]["key"] != call["request"]["key"] and other["start"] < call["end"]
                    for other in record.attempts[version]
                )
                yield has_rival, version, call


def report_minted_coin_as_taken(record: Record) -> None:
    record.select_results("mint")[-1]["result"]["coins"].append({"id": 2**32 - 1, "outcome": "taken"})


@register_rule(report_minted_coin_as_taken)
def check_mint_creates_its_amount_or_loses_to_another(record: Record) -> Cases:
    for call in record.select_results("mint"):
        result = call["result"]
        lost_versions = [(item["id"], 0) for item in result["coins"] if item["outcome"] == "taken"]
        winners = [[save["request"]["key"] for save in record.list_saves(lost, "mint")] for lost in lost_versions]
        has_amount = result["saved"] + result["pending"] + result["taken"] == call["request"]["amount"]
        yield has_amount and all(keys and call["request"]["key"] not in keys for keys in winners), call
    for call in record.select_calls("mint", is_intact=True):
        if call["code"] == "spent":
            yield call.get("result", {}).get("taken", 0) > 0, call


@register_rule(lambda record: report_saved_coins_as(record, "invalid"))
def check_real_payment_is_not_invalid(record: Record) -> Cases:
    for call in record.select_results("receive", "cancel", "rotate"):
        yield all(item["outcome"] != "invalid" for item in call["result"]["coins"]), call
    for call in record.select_results("preview"):
        yield call["result"]["invalid"] == 0, call


def list_health_items(record: Record) -> list[tuple[Entry, Entry]]:
    return [
        (call, item) for call in record.select_results("check", "repair")
        for item in call["result"].get("coins") or call["result"].get("unhealthy") or []
    ]


def change_checked_coin(record: Record, tag: str = "final", **changes: object) -> None:
    call = find_entry(record.select_results("check", tag=tag, is_intact=True), lambda call: call["result"]["coins"])
    call["result"]["coins"][0].update(changes)


@register_rule(lambda record: change_checked_coin(record, generation=0))
def check_earlier_owner_does_not_pass(record: Record) -> Cases:
    for call, item in list_health_items(record):
        if record.get_saved_generation(item["id"], call["start"]) > item["generation"]:
            pass_count = item["servers"].count(".") + item["servers"].count("N")
            yield pass_count < 13 and item["health"] not in ("healthy", "fractured"), item, call


@register_rule(lambda record: change_checked_coin(record, health="spent"))
def check_saved_coin_is_neither_spent_nor_unknown(record: Record) -> Cases:
    for call, item in list_health_items(record):
        is_spent = item["health"] == "spent" and record.is_intact(call["node"])
        yield item["health"] != "unknown" and not is_spent, item, call


@register_rule(lambda record: [call["result"].update(claimable=10**9) for call in record.select_results("preview")])
def check_spent_payment_is_not_claimable(record: Record) -> Cases:
    for call in record.select_results("preview"):
        unspent_amount = sum(
            value for coin, generation, value in record.payments[call["request"]["payment"]]
            if record.get_saved_generation(coin, call["start"]) <= generation
        )
        yield call["result"]["claimable"] <= unspent_amount, call


def compare_listings(record: Record, listings: list[Entry]) -> Cases:
    """Requires each listing to have the coins that were saved before it, unless a payee may have claimed them."""
    versions_by_wallet = defaultdict(list)
    for version, owners in record.owners.items():
        for wallet, time in owners.items():
            versions_by_wallet[wallet].append((version, time))
    claims = defaultdict(list)
    for (coin, generation), calls in record.attempts.items():
        starts = [call["start"] for call in calls if call["request"]["kind"] == "receive"]
        claims[coin].append((generation, min(starts, default=math.inf)))
    for listing in listings:
        listed = {item["id"]: item["generation"] for item in listing["result"]["coins"] if item["state"] != "incoming"}
        for (coin, generation), time in versions_by_wallet[listing["wallet"]]:
            is_offered = any(later >= generation and start < listing["end"] for later, start in claims[coin])
            if time < listing["start"] and not is_offered:
                yield listed.get(coin, 0) >= generation, (coin, generation), listing


def select_single_listings(record: Record) -> list[Entry]:
    """Omits hosts, whose transfers between accounts move coins that no answer names."""
    return [call for call in record.select_results("coins", tag="all") if not record.is_hosted(call["wallet"])]


def select_seed_restores(record: Record) -> list[Entry]:
    return [entry for entry in record.entries["seed_restore"] if "result" in entry]


@register_rule(lambda record: [call["result"]["coins"].clear() for call in select_single_listings(record)[-3:]])
def check_wallet_keeps_saved_coins(record: Record) -> Cases:
    return compare_listings(record, select_single_listings(record))


@register_rule(lambda record: [entry["result"]["coins"].clear() for entry in select_seed_restores(record)[-3:]])
def check_seed_restore_finds_saved_coins(record: Record) -> Cases:
    return compare_listings(record, select_seed_restores(record))


@register_rule(lambda record: select_seed_restores(record)[0]["result"]["coins"][0].update(generation=0))
def check_seed_restore_drops_spent_coins(record: Record) -> Cases:
    for entry in select_seed_restores(record):
        for item in entry["result"]["coins"]:
            yield record.get_saved_generation(item["id"], entry["start"]) <= item["generation"], item, entry


def remove_final_coin(record: Record) -> None:
    listings = record.select_results("coins", tag="final")
    find_entry(listings, lambda call: call["result"]["coins"])["result"]["coins"].pop()


@register_rule(remove_final_coin)
def check_each_minted_coin_ends_in_one_wallet(record: Record) -> Cases:
    holders = defaultdict(list)
    for call in record.select_results("coins", tag="final"):
        for item in call["result"]["coins"]:
            holders[item["id"]].append((call["wallet"], item["state"], item["generation"]))
    minted = {version[0] for version in record.outcomes if record.list_saves(version, "mint")}
    for coin in minted | set(holders):
        generation = record.get_saved_generation(coin, math.inf)
        is_held = [holder[1:] for holder in holders[coin]] == [("owned", generation)]
        yield coin in minted and is_held, coin, holders[coin], record.owners.get((coin, generation)), generation


def select_server_views(record: Record) -> list[Entry]:
    """Omits the faulty server after its first lie, and the coins for which a server does not answer."""
    faulty_server, lying_start = record.entries["setup"][0]["faulty_server"], record.get_phase_start("lying")
    return [
        entry for entry in record.entries["server_coin"]
        if not entry["view"]["is_fenced"] and (entry["server"] != faulty_server or entry["end"] < lying_start)
    ]


def change_server_view(record: Record, **changes: object) -> None:
    for entry in select_server_views(record)[::50]:
        entry["view"].update(changes)


@register_rule(lambda record: change_server_view(record, owner_tag="other"))
def check_servers_agree_on_each_generation(record: Record) -> Cases:
    first_views: dict[Version, Entry] = {}
    for entry in select_server_views(record):
        if entry["view"]["generation"]:
            first = first_views.setdefault((entry["coin"], entry["view"]["generation"]), entry)
            yield first["view"]["owner_tag"] == entry["view"]["owner_tag"], first, entry


def compare_server_views(record: Record, is_across_rollback: bool) -> Cases:
    """A recovery may drop a record that no wallet has saved, so only saved generations bind a server."""
    previous_views: dict[tuple[int, int], Entry] = {}
    for entry in select_server_views(record):
        previous = previous_views.get((entry["server"], entry["coin"]))
        previous_views[entry["server"], entry["coin"]] = entry
        if previous and (previous["disk"] != entry["disk"]) == is_across_rollback:
            lowest = min(previous["view"]["generation"], record.get_saved_generation(entry["coin"], previous["end"]))
            yield entry["view"]["generation"] >= lowest, previous, entry


@register_rule(lambda record: change_server_view(record, generation=0))
def check_server_never_returns_to_an_earlier_owner(record: Record) -> Cases:
    return compare_server_views(record, is_across_rollback=False)


def lower_generations_after_rollbacks(record: Record) -> None:
    for entry in select_server_views(record):
        entry["view"]["generation"] -= entry["disk"]


@register_rule(lower_generations_after_rollbacks)
def check_rollback_brings_back_no_earlier_owner(record: Record) -> Cases:
    return compare_server_views(record, is_across_rollback=True)


@register_rule(lambda record: record.entries["heal"][0].update(problems=["server 0: fractured=1"]))
def check_servers_heal_without_repair_calls(record: Record) -> Cases:
    for entry in record.entries["heal"]:
        yield not entry["problems"], entry


@register_rule(lambda record: change_checked_coin(record, "healed", servers="N" + "." * 24))
def check_every_coin_passes_on_25_servers(record: Record) -> Cases:
    for tag in ("healed", "final"):
        for call in record.select_results("check", tag=tag):
            for item in call["result"]["coins"]:
                is_gone = tag == "healed" and item["health"] in ("claimed", "spent")
                yield is_gone or item["health"] == "healthy" and item["servers"] == "." * 25, item, call


@register_rule(lambda record: record.entries["drain"][0].update(is_complete=False))
def check_requests_finish_once_the_faults_end(record: Record) -> Cases:
    for entry in record.entries["drain"]:
        yield entry["is_complete"], entry


def save_probe_without_quorum(record: Record) -> None:
    record.select_results("receive", tag="without_quorum")[0]["result"]["coins"][0]["outcome"] = "saved"


@register_rule(save_probe_without_quorum)
def check_13_servers_save_no_new_payment(record: Record) -> Cases:
    outages = [entry for entry in record.entries["outage"] if entry["running_count"] < 14]
    for version, outcomes in record.outcomes.items():
        if not record.attempts.get(version):
            continue
        first_start = min(call["start"] for call in record.attempts[version])
        for outage in outages:
            for call, outcome in outcomes if outage["start"] < first_start else []:
                if call["request"]["kind"] == "receive" and call["end"] < outage["end"]:
                    yield outcome != "saved", version, call, outage


@register_rule(lambda record: [entry.update(fix_count=1) for entry in record.entries["outage"]])
def check_13_servers_accept_no_fix(record: Record) -> Cases:
    for entry in record.entries["outage"]:
        if entry["running_count"] < 14:
            yield entry["fix_count"] == 0, entry


@register_rule(lambda record: record.select_calls("receive", tag="with_quorum")[0].update(code="no_quorum"))
def check_14_servers_save_a_payment(record: Record) -> Cases:
    for call in record.select_calls("receive", tag="with_quorum"):
        yield call["code"] == "ok", call
