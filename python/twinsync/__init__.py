"""A client of twinsync that fails over, resumes streams and ages values. docs/python.md is its guide."""

from .client import Client
from .errors import ApiError, PartialError, UnavailableError
from .streams import ConditionUpdate, Subscription, Update
from .values import ConditionResult, Truth, Value

__all__ = [
    "ApiError", "Client", "ConditionResult", "ConditionUpdate", "PartialError", "Subscription", "Truth",
    "UnavailableError", "Update", "Value",
]
