"""The errors of the API."""

from typing import Any

Message = dict[str, Any]


class ApiError(Exception):
    """A node's refusal. code is a Connect code, such as "not_found"."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code
        self.message = message


class UnavailableError(ApiError):
    """No node can answer at present."""

    def __init__(self, message: str) -> None:
        super().__init__("unavailable", message)


class PartialError(Exception):
    """A result that spans sites lacks those in reasons. result holds the rest."""

    def __init__(self, result: Any, site_errors: list[Message]) -> None:
        self.result = result
        self.reasons: dict[str, str] = {error["site"]: error["reason"] for error in site_errors}
        super().__init__(f"the result lacks the unavailable sites {self.reasons}")


def convert_error(error: Message) -> ApiError:
    message = error.get("message", "")
    return UnavailableError(message) if error["code"] == "unavailable" else ApiError(error["code"], message)
