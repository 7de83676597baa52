"""Rules for amounts, change, refunds, transfers between accounts, idempotency keys and the history."""
from collections import Counter, defaultdict

from audit_record import (
    RETRYABLE_CODES,
    Cases,
    Entry,
    Record,
    find_entry,
    get_repayment,
    register_rule,
)

OUTCOMES = ("saved", "already_received", "pending", "taken", "invalid", "uncertain")


def find_result(record: Record, kind: str, field: str = "id") -> Entry:
    """Returns the last result of a key whose first result, to an earlier call, already had field."""
    for calls in record.group_by_key(kind, is_intact=True).values():
        answers = [call for call in calls if "result" in call]
        if answers and answers[0]["result"].get(field) and answers[0]["end"] < answers[-1]["start"]:
            return answers[-1]["result"]
    raise IndexError(f"no repeated {kind} has {field}")


@register_rule(lambda record: find_result(record, "send").update(amount=10**9))
def check_send_pays_its_amount(record: Record) -> Cases:
    for call in record.select_results("send"):
        request, result = call["request"], call["result"]
        amount = record.compute_amount(result["payment"])
        if "coins" in request:
            is_requested = [coin for coin, _ in record.list_versions(result["payment"])] == request["coins"]
        else:
            is_requested = request["amount"] <= amount <= request.get("max_amount", request["amount"])
            is_requested &= result.get("change_due", 0) == amount - request["amount"]
        yield is_requested and result["amount"] == amount, call


@register_rule(lambda record: find_result(record, "receive").update(saved=10**9))
def check_receive_reports_each_coins_value(record: Record) -> Cases:
    for call in record.select_results("receive"):
        result, totals = call["result"], Counter[str]()
        values = {coin: value for coin, _, value in record.payments[call["request"]["payment"]]}
        for item in result["coins"]:
            totals[item["outcome"]] += values.get(item["id"], 0)
        has_each_coin = [item["id"] for item in result["coins"]] == list(values)
        is_whole = totals["saved"] == sum(values.values()) and not result.get("is_withheld")
        has_totals = all(result.get(name, 0) == totals[name] for name in OUTCOMES)
        yield has_each_coin and has_totals and (call["code"] != "ok" or is_whole), call


def accept_small_payment(record: Record) -> None:
    find_entry(record.calls["receive"], lambda call: call["code"] == "wrong_amount").update(code="ok")


@register_rule(accept_small_payment)
def check_payment_below_the_price_is_refused(record: Record) -> Cases:
    for call in record.calls["receive"]:
        if call["code"] not in RETRYABLE_CODES:
            is_too_small = record.compute_amount(call["request"]["payment"]) < call["request"].get("amount", 0)
            yield is_too_small == (call["code"] == "wrong_amount"), call


def compute_repaid_amount(record: Record, call: Entry) -> int:
    """Returns the value of the coins in the change or refund of call, or -1 if the answer states another."""
    repayment = get_repayment(call)
    if not repayment:
        return 0
    return repayment["amount"] if record.compute_amount(repayment["payment"]) == repayment["amount"] else -1


@register_rule(lambda record: find_result(record, "receive", "change").pop("change"))
def check_change_is_the_excess(record: Record) -> Cases:
    for call in record.select_results("receive"):
        price, result = call["request"].get("amount"), call["result"]
        if price and call["code"] == "ok":
            yield result["kept"] == price and compute_repaid_amount(record, call) == result["saved"] - price, call


@register_rule(lambda record: find_result(record, "receive", "refund").pop("refund"))
def check_partial_payment_is_refunded(record: Record) -> Cases:
    for call in record.select_results("receive"):
        request, result = call["request"], call["result"]
        is_all_or_nothing = request.get("amount") or request.get("all_or_nothing")
        is_partial = 0 < result["saved"] < record.compute_amount(request["payment"]) and result["pending"] == 0
        if is_all_or_nothing and is_partial and call["code"] not in RETRYABLE_CODES and not result.get("is_withheld"):
            yield not result.get("kept") and compute_repaid_amount(record, call) == result["saved"], call


@register_rule(lambda record: find_result(record, "receive", "change").update(is_withheld=True))
def check_intact_wallet_withholds_nothing(record: Record) -> Cases:
    """docs/amounts.md lets a receive withhold if it has an uncertain coin.

    By docs/copies.md, that needs an earlier call with its key, or an intent that is at least 10 s old.
    """
    for calls in record.group_by_key("receive", is_intact=True).values():
        for call in calls:
            result = call.get("result", {})
            is_repeated = sum(other["start"] < call["end"] for other in calls) > 1
            may_be_uncertain = is_repeated or call["end"] - call["start"] >= 10
            if result and not (result.get("uncertain") and may_be_uncertain):
                yield not result.get("is_withheld"), call


@register_rule(lambda record: find_result(record, "receive", "change")["change"].update(payment="other"))
def check_key_pays_once(record: Record) -> Cases:
    """It covers sends, change, refunds and transfers between accounts, also across restores.

    A restored wallet may finish a pending receive again. Its change is then the same payment with another ID.
    """
    payments = defaultdict(list)
    for call, sent in record.issued_payments + [(call, call["result"]) for call in record.select_results("transfer")]:
        may_change_id = call["request"]["kind"] == "receive" and not record.is_intact(call["node"])
        payments[call["request"]["key"]].append((call, None if may_change_id else sent["id"], sent.get("payment")))
    for answers in payments.values():
        for answer in answers[1:]:
            yield answer[1:] == answers[0][1:], answers[0][0], answer[0]


def repeat_send_under_another_key(record: Record) -> None:
    call = record.select_results("send")[0]
    record.calls["send"].append({**call, "request": {"key": "other"}})


@register_rule(repeat_send_under_another_key)
def check_coin_is_in_one_payment(record: Record) -> Cases:
    """A restored wallet must not offer a coin of a forgotten payment again."""
    calls_by_version: dict[tuple[int, int], dict[str, Entry]] = defaultdict(dict)
    for call, sent in record.issued_payments:
        for version in record.list_versions(sent["payment"]):
            calls_by_version[version].setdefault(call["request"]["key"], call)
    for version, calls in calls_by_version.items():
        yield len(calls) == 1, version, *calls.values()


def list_saved_coins(call: Entry) -> set[int]:
    return {item["id"] for item in call.get("result", {}).get("coins", []) if item["outcome"] == "saved"}


@register_rule(lambda record: find_result(record, "receive", "change").update(coins=[]))
def check_repeat_keeps_the_first_result(record: Record) -> Cases:
    groups = record.group_by_key("send", "transfer", "receive", "cancel", "rotate", "mint", is_intact=True)
    for calls in groups.values():
        first = next((call for call in calls if call["code"] == "ok" or list_saved_coins(call)), None)
        for call in calls:
            is_final = "result" in call or call["code"] not in RETRYABLE_CODES
            if first and first["result"].get("id") and first["end"] < call["start"] and is_final:
                has_same_id = call.get("result", {}).get("id") == first["result"]["id"]
                yield has_same_id and list_saved_coins(first) <= list_saved_coins(call), first, call


@register_rule(lambda record: record.select_calls("send", tag="reused_key")[0].update(code="ok"))
def check_reused_key_is_refused(record: Record) -> Cases:
    for call in record.select_calls("send", tag="reused_key"):
        yield call["code"] in RETRYABLE_CODES | {"idempotency_key_reused"}, call


@register_rule(lambda record: record.select_calls("lookup", is_intact=True)[0].update(code="not_found"))
def check_each_daemon_finds_an_acknowledged_send(record: Record) -> Cases:
    for call in record.select_calls("lookup", is_intact=True):
        if call["code"] not in RETRYABLE_CODES:
            yield call["code"] == "ok", call


def find_history(record: Record) -> list[Entry]:
    return record.histories["database/w0"]


@register_rule(lambda record: find_history(record).pop(0))
def check_acknowledged_operation_is_in_the_history_once(record: Record) -> Cases:
    operations = defaultdict(list)
    for history in record.histories.values():
        for operation in history:
            operations[operation.get("idempotency_key")].append(operation)
    for key, calls in record.group_by_key("send", "transfer", "receive", "rotate", "mint", is_intact=True).items():
        answers = [call for call in calls if call["code"] == "ok" or list_saved_coins(call)]
        if answers:
            result = answers[-1]["result"]
            stored = [(item["id"], item["saved"] if "saved" in result else None) for item in operations[key]]
            yield stored == [(result["id"], result.get("saved"))], answers[-1], operations[key]


def remove_receive_of_transfer(record: Record) -> None:
    history = find_history(record)
    history.remove(find_entry(history, lambda item: item["kind"] == "receive" and item.get("peer") and item["saved"]))


@register_rule(remove_receive_of_transfer)
def check_transfer_is_whole_or_absent(record: Record) -> Cases:
    operations = {(wallet, item["id"]): item for wallet, history in record.histories.items() for item in history}
    for (wallet, _), item in operations.items():
        if item["kind"] == "send" and item.get("peer") and record.is_intact(wallet):
            payer, payee = wallet.split("/")[1], wallet.split("/")[0] + "/" + item["peer"]
            key = f"lodestone-transfer:{payer}:{item['id']}"
            saved = sum(other["saved"] for other in record.histories[payee] if other.get("idempotency_key") == key)
            yield saved == item["taken"] and item["pending"] == 0, wallet, item
    for call in record.select_results("transfer", is_intact=True):
        request, result = call["request"], call["result"]
        receive = operations.get((call["node"] + "/" + request["to"], result["receive_id"]), {})
        yield receive.get("saved", 0) - result.get("change", 0) == request["amount"] == result["amount"], call, receive


def compute_expected_balances(record: Record) -> tuple[Counter[str], Counter[str]]:
    """Returns each wallet's balance by the clients' answers alone, and the value of its payments that a restored
    wallet may have claimed without an answer."""
    balances, unknown_amounts = Counter[str](), Counter[str]()
    for kind in ("mint", "receive", "transfer"):
        for calls in record.group_by_key(kind, is_intact=True).values():
            answers = [call for call in calls if "result" in call]
            if answers and kind == "transfer":
                call = answers[0]
                balances[call["wallet"]] -= call["request"]["amount"]
                balances[call["node"] + "/" + call["request"]["to"]] += call["request"]["amount"]
            elif answers:
                balances[answers[0]["wallet"]] += max(call["result"]["saved"] for call in answers)
    values = {coin: value for coins in record.payments.values() for coin, _, value in coins}
    for version, payer in record.payers.items():
        next_owners = record.owners.get((version[0], version[1] + 1), {})
        if record.list_saves(version, "receive") or any(not record.is_intact(owner) for owner in next_owners):
            balances[payer] -= values[version[0]]
        elif not next_owners and any(not record.is_intact(call["node"]) for call in record.attempts.get(version, [])):
            unknown_amounts[payer] += values[version[0]]
    return balances, unknown_amounts


def add_to_final_balance(record: Record) -> None:
    record.final_balances["probe/w1"] += 1


@register_rule(add_to_final_balance)
def check_balance_is_the_sum_of_the_answers(record: Record) -> Cases:
    balances, unknown_amounts = compute_expected_balances(record)
    for wallet, balance in record.final_balances.items():
        if record.is_intact(wallet):
            highest, lowest = balances[wallet], balances[wallet] - unknown_amounts[wallet]
            yield lowest <= balance <= highest, f"{wallet} has {balance}, expected {lowest} to {highest}"


@register_rule(add_to_final_balance)
def check_balance_is_the_sum_of_the_history_and_the_coins(record: Record) -> Cases:
    for call in record.select_results("coins", tag="final"):
        wallet = call["wallet"]
        history_sum = sum(item["balance_change"] for item in record.histories[wallet])
        coin_sum = sum(item["value"] for item in call["result"]["coins"])
        yield record.final_balances[wallet] == history_sum == coin_sum, wallet, history_sum, coin_sum


@register_rule(lambda record: find_history(record)[0].update(is_unsettled=True))
def check_every_operation_finishes(record: Record) -> Cases:
    for wallet, history in record.histories.items():
        for item in history:
            yield item["pending"] == 0 and not item.get("is_unsettled"), wallet, item
