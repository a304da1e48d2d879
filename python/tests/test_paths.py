"""A base address that ends in a slash gives a path whose first part is empty."""

import http.client
import ssl

from lab.cluster import Cluster


def test_an_empty_first_part_gets_no_redirection(cluster: Cluster) -> None:
    context = ssl.create_default_context()
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    node = http.client.HTTPSConnection(cluster.credentials["addresses"][0].removeprefix("https://"), context=context)
    node.request("GET", "//v1/exchanges")
    assert node.getresponse().status == 404
