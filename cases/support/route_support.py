"""Households in network namespaces, and timed requests to them."""

import http.client
import json
import time


def start_devices(fixture, *names, **options_by_name):
    """Starts one household. Device number `index` has its own network namespace and the address 10.77.0.(index + 2)."""
    devices = []
    for index, name in enumerate(names):
        namespace = fixture.create_host(name, f"10.77.0.{index + 2}")
        inviter = devices[0] if devices else None
        devices.append(fixture.start_device(name, inviter, namespace=namespace, **options_by_name.get(name, {})))
    return devices


def measure_request(device, method, route, body=None, timeout_s=10, **query):
    """Returns the outcome (200, an error's code and detail, "timeout" or "short response") and its seconds."""
    start_time = time.monotonic()
    try:
        outcome, content = device.send_request(method, route, body, timeout_s=timeout_s, **query)
        if outcome != 200:
            outcome = "{code}: {detail}".format(**json.loads(content))
    except TimeoutError:
        outcome = "timeout"
    except (http.client.HTTPException, ConnectionError):
        outcome = "short response"
    return outcome, round(time.monotonic() - start_time, 2)
