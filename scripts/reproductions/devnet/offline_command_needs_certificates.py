"""With an `https` gateway and no system certificates, the offline command `address` fails."""

from harness import ENVIRONMENT, Check, Devnet, log_step, run_test


def check_offline_command(devnet: Devnet) -> list[Check]:
    wallet = devnet.create_wallet("member", 0)
    empty_directory, empty_file = (
        devnet.root_directory / "certificates",
        devnet.root_directory / "empty.pem",
    )
    empty_directory.mkdir()
    empty_file.touch()

    def run_address(*options: object) -> int:
        reply = wallet.run("address", *options)
        log_step(f"exit_status={reply.status} error={reply.body.get('error')}")
        return reply.status

    https_option = ("--gateway", devnet.gateway_urls[0].replace("http:", "https:"))
    with_certificates = run_address(*https_option)
    ENVIRONMENT.update(SSL_CERT_FILE=str(empty_file), SSL_CERT_DIR=str(empty_directory))
    with_http, with_https = run_address(), run_address(*https_option)
    log_step(
        f"--ca-certificate with an empty file: exit_status={run_address(*https_option, '--ca-certificate', empty_file)}"
    )
    return [
        Check("exit status with https and system certificates", 0, with_certificates, True),
        Check("exit status with http and no certificates", 0, with_http, True),
        Check("exit status with https and no certificates", 0, with_https),
    ]


run_test(check_offline_command, "--shards", 1, "--gateways", 1)
