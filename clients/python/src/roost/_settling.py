"""Ending the doubt about a call, without making it again."""

from . import _hrana as hrana
from ._errors import OutcomeUnknown
from ._fleet import Call, Fleet
from ._plan import Plan
from ._verdicts import FROM_THE_OWNER

# The owner has recorded these under the key, so no copy of the call has changed anything, or will.
_UNAPPLIED = (*FROM_THE_OWNER - {"UPGRADE_NEEDED"}, "DATABASE_CHANGED")


def settle(fleet: Fleet, doubt: OutcomeUnknown) -> Plan[bool]:
    if doubt.request is None:
        raise doubt
    call = Call("POST", f"/db/{doubt.request.database}/settle", answers=_UNAPPLIED)
    response = yield from fleet.call(call, settles=doubt.request)
    if response.status != 200:
        return False
    try:
        reply = response.json()
        if "ok" not in reply:
            hrana.raise_first_error(reply)
    except (ValueError, KeyError, TypeError) as error:
        # A proxy's own page can come with a 200 too.
        raise doubt from error
    return True
