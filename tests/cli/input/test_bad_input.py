"""Bad input exits with status 2, names its cause, and writes nothing."""

import os
import re
import resource
import shutil

import pytest
from lab import MODEL, ROOT, SANITIZED

HOSTS = ("--hosts", "127.0.0.1:7600,127.0.0.1:7700")


def copy_model(lab):
    for file in MODEL.parent.glob("plastic*"):
        shutil.copy(file, lab.path)


def edit(file, old, new):
    text = file.read_text()
    assert old in text
    file.write_text(text.replace(old, new, 1))
    return text[: text.index(old)].count("\n") + 1


def refusal(lab, *words, **options):
    before = sorted(lab.path.rglob("*"))
    message = lab.call(*words, expect=2, **options).stderr
    assert sorted(lab.path.rglob("*")) == before
    return message


@pytest.mark.parametrize(
    "name, old, new, cause",
    [
        ("plastic.toml", "indegree = 8", "indegre = 8", "indegree"),
        ("plastic.toml", "size = 13", "size = -13", "size"),
        ("plastic.toml", "weight = -60.0", "delay = 0.01", "delay"),
        ("plastic_edges.csv", "63,5,", "74,5,", "74"),
    ],
)
@pytest.mark.parametrize("command", ["run", "reference"])
def test_mistakes_in_the_model(lab, command, name, old, new, cause):
    copy_model(lab)
    line = edit(lab.path / name, old, new)
    message = refusal(lab, command, "plastic.toml", "--out", "run")
    assert f"{name}:{line}" in message and cause in message


def test_a_model_too_large_for_the_machine(lab):
    """Its weights alone, at 4 bytes each, would fill the memory."""
    memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    neurons = {"E": memory_bytes // 4 // 11000, "E_busy": 1000, "I": 1000}
    sizes = [f"--set=population.{name}.size={size}" for name, size in neurons.items()]

    def spare_the_machine():
        if not SANITIZED:
            resource.setrlimit(resource.RLIMIT_AS, (1 << 31, 1 << 31))

    words = ("run", ROOT / "models/cortex_4m.toml", "--out", "run", "--processes", 2, *sizes)
    message = refusal(lab, *words, preexec_fn=spare_the_machine)
    assert "cortex_4m.toml" in message and "too large" in message

    def bytes_needed(message):
        number, prefix = re.search(r"need about ([\d.]+) ([MGT])B", message).groups()
        return float(number) * {"M": 1e6, "G": 1e9, "T": 1e12}[prefix]

    uneven = refusal(lab, *words, "--shares", "30,1", preexec_fn=spare_the_machine)
    assert bytes_needed(uneven) == pytest.approx(bytes_needed(message), rel=0.25)


@pytest.mark.parametrize(
    "options, cause",
    [
        (("--processes", 0), "--processes"),
        (("--processes", 65537), "65536"),
        (("--threads", 1025), "1024"),
        (("--threads", "two"), "two"),
        (("--shares", "1,,2"), "1,,2"),
        (("--processes", 2, "--shares", "1,2,3"), "each of the 2 processes"),
        (("--compression", "yes"), "auto, on, off"),
        (("--checkpoint-every", 0), "--checkpoint-every"),
        (("--timeout", "nan"), "--timeout"),
        (("--duration", 0.11), "0.11"),
        (("--seed=-1",), "--seed"),
        (("--set", "population.X.size=3"), "X"),
        (("--thread", 2), "--thread"),
        (("--audit=junk",), "--audit"),
        (("--audit=99999999999999999999",), "on or off"),
        (("--host-index", 1), "--host-index"),
        (HOSTS, "--host-index"),
        ((*HOSTS, "--host-index", 0), "--secret-file"),
        ((*HOSTS, "--host-index", 0, "--secret-file", "missing"), "missing"),
        ((*HOSTS, "--host-index", 0, "--secret-file", "/dev/null"), "empty"),
        ((*HOSTS, "--host-index", 0, "--secret-file", "/dev/urandom"), "too long"),
        ((*HOSTS, "--host-index", 0, "--secret-file", "."), "Is a directory"),
        ((*HOSTS, "--host-index", 0, "--secret-file", "secret", "--processes", 1), "without one"),
        ((*HOSTS, "--host-index", 0, "--secret-file", "secret", "--processes", 200), "7700 too"),
        (("--hosts", "127.0.0.1:http,127.0.0.1"), "HOST:PORT"),
    ],
)
def test_mistakes_in_the_options(lab, options, cause):
    (lab.path / "secret").touch(0o600)
    (lab.path / "secret").write_text("the secret of this test")
    assert cause in refusal(lab, "run", MODEL, "--out", "run", *options)


@pytest.mark.parametrize(
    "words", [("resume",), ("status",), ("spikes",), ("compare", "."), ("plot", "--output=a.svg")]
)
def test_a_folder_without_a_run(lab, words):
    assert "holds no run" in refusal(lab, *words, "nothing")


def test_a_newcomers_mistakes_are_answered_with_the_remedy(lab):
    lab.call("run", MODEL, "--out", "run")
    assert "spikemux branch" in lab.call("resume", "run", "--set", "projection.0.gain=2", expect=2).stderr
    assert "run/model/model.toml" in lab.call("positions", "run", expect=2).stderr
    learning = ("--set", 'projection.0.synapse_type="stdp_synapse"')
    assert "in a [[synapse_type]]" in lab.call("plan", MODEL, *learning, expect=2).stderr
    copy_model(lab)
    with (lab.path / "plastic.toml").open("a") as model:
        model.write('[[recorder]]\nname = "r"\nmodel = "spike_recorder"\ntarget = "E"\n')
    assert "spikes are recorded without one" in lab.call("plan", "plastic.toml", expect=2).stderr


def test_run_overwrites_nothing(lab):
    lab.call("run", MODEL, "--out", "run")
    assert "resume run" in refusal(lab, "run", MODEL, "--out", "run")
    (lab.path / "model").mkdir()
    assert "in the way" in refusal(lab, "run", MODEL, "--out", ".")
    (lab.path / "file").touch()
    assert "file" in refusal(lab, "run", MODEL, "--out", "file")


@pytest.mark.parametrize(
    "name, old, new",
    [("model.toml", b"size = 13", b"size = 14"), ("edges_0.rows", b"?\0\0\0\5", b"?\0\0\0\6")],
)
def test_an_edited_copy_of_the_model_is_refused(lab, name, old, new):
    lab.call("run", MODEL, "--out", "run")
    file = lab.path / "run/model" / name
    file.write_bytes(file.read_bytes().replace(old, new))
    assert f"{name} was changed" in lab.call("resume", "run", "--duration", 300, expect=2).stderr


@pytest.mark.parametrize("every", ["auto", "never"])
def test_a_refused_resume_changes_nothing(lab, every):
    lab.call("run", MODEL, "--out", "run", "--audit", "--checkpoint-every", every)
    assert "already saved" in lab.call("resume", "run", "--duration", 100, expect=2).stderr
    assert "another model" in lab.call("run", MODEL, "--out", "run", "--resume", "--seed", 1, expect=2).stderr
    lab.call("resume", "run", "--seed", 1, expect=2)
    lab.check()
    lab.call("resume", "run")
    assert lab.report()["last_step"] == 2000


def test_a_reference_is_not_resumed(lab):
    lab.call("reference", MODEL, "--out", "run")
    assert "reference" in lab.call("resume", "run", expect=2).stderr
    for command in ("run", "reference"):
        assert "resume" not in lab.call(command, MODEL, "--out", "run", expect=2).stderr


def test_a_bad_draw(lab):
    copy_model(lab)
    edit(
        lab.path / "plastic.toml",
        "I_e = 330.0",
        'C_m = { distribution = "normal", mean = 250.0, std = 400.0 }',
    )
    message = refusal(lab, "run", "plastic.toml", "--out", "run", "--processes", 13)
    assert "C_m" in message and len(message.splitlines()) == 1
