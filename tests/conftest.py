from inherited import reset_signals


def pytest_configure():
    reset_signals()
