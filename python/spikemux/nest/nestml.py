"""The calls of NESTML's Python package that scripts use. They compile nothing."""

import atexit
import glob
import os
import re
import shutil
import tempfile
import uuid
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from ..errors import InputError, UnsupportedError
from ..model import Table
from ..nest_rules.definitions import describe_file
from .functions import set_verbosity
from .kernel import current
from .nestml_modules import default_folder, write_module

Options = Mapping[str, Any] | None
Paths = str | os.PathLike[str] | Sequence[str | os.PathLike[str]]

# These say how to build C++, or what the program sees in the model itself.
_IDLE_OPTIONS = {
    *("neuron_parent_class", "neuron_parent_class_include", "nest_version", "nest_path", "templates"),
    *("redirect_build_output", "preserve_expressions", "simplify_expression", "synapse_models"),
    *("homogeneous_parameters", "continuous_state_buffering_method"),
    *("gsl_adaptive_step_size_controller", "disable_singularity_detection", "use_alternative_M"),
}
_CHECKED_OPTIONS = {"neuron_synapse_pairs", "weight_variable", "delay_variable", "strictly_synaptic_vars"}
_FIXED_OPTIONS = {"solver": "analytic", "numeric_solver": "rk45"}


def _files(paths: Paths) -> Iterator[Path]:
    for path in [Path(paths)] if isinstance(paths, str | os.PathLike) else map(Path, paths):
        names = glob.glob("**/*.nestml", root_dir=path, recursive=True)  # As NESTML, it skips hidden ones.
        yield from sorted(path / name for name in names) if path.is_dir() else [path]


def _read(file: Path) -> tuple[str, str]:
    try:
        return str(file), file.read_text(encoding="utf-8", errors="replace")
    except OSError as error:
        raise InputError(f"cannot read {file}: {error.strerror}") from None


def _synapses_of(pair: Mapping[str, Any]) -> Mapping[str, Any]:
    """NESTML 8 pairs a neuron with one synapse, and NESTML 9 with several."""
    return dict(pair["synapses"]) if "synapses" in pair else {pair["synapse"]: pair}


def _check_synapse(name: str, found: Table, ports: Mapping[str, Any], options: Mapping[str, Any]) -> None:
    """The program reads these roles from the model, so the options must say the same."""
    given = {
        "weight": options.get("weight_variable", {}).get(name, found["weight"]),
        **{key: list(ports.get(key) or []) for key in ("post_ports", "vt_ports")},
    }
    for key, value in given.items():
        if value != found[key]:
            raise UnsupportedError(
                f"{name} is supported only with {found[key]!r} as its {key}, not {value!r}"
            )
    for variable in (options.get("strictly_synaptic_vars") or {}).get(name) or ():
        if variable in found["target_traces"]:  # NESTML's rule would then read it with the present spike.
            raise UnsupportedError(
                f"{variable} of {name} is a trace of the target, which strictly_synaptic_vars may not name"
            )


def _models(texts: list[tuple[str, str]], suffix: str, options: Mapping[str, Any]) -> dict[str, Table]:
    """By the names that NESTML gives them."""
    for key in options.keys() - _IDLE_OPTIONS - _CHECKED_OPTIONS:
        if options[key] and options[key] != _FIXED_OPTIONS.get(key):
            raise UnsupportedError(f"NESTML's option {key} = {options[key]!r} is not supported")
    sources: dict[str, Table] = {}
    synapses: dict[str, Table] = {}
    neurons: set[str] = set()
    for file, text in texts:
        found = describe_file(file, text, current().settings.file_ms(1))
        neurons |= found["neurons"].keys()
        synapses |= found["synapses"]
        for name in (*found["neurons"], *found["synapses"]):
            if name in sources and not (file == sources[name]["file"] and text == sources[name]["text"]):
                raise InputError(f"both {sources[name]['file']} and {file} have a model named {name}")
            sources[name] = {"file": file, "text": text, "name": name}
    for name, delay in options.get("delay_variable", {}).items():
        if name in synapses:
            if delay not in synapses[name]["unread"] or synapses[name]["delay"] not in ("", delay):
                raise UnsupportedError(f"the delay of {name} must be a parameter that no equation reads")
            sources[name]["delay"] = delay
    if not sources:
        raise InputError("the input_path has no .nestml file")
    models, unpaired = {}, dict(synapses)
    for pair in options.get("neuron_synapse_pairs", []):
        own = _synapses_of(pair)
        for name in ({pair["neuron"]} - neurons) | (own.keys() - synapses.keys()):
            raise InputError(f"neuron_synapse_pairs names {name}, which the files do not have in that role")
        neuron = pair["neuron"] + suffix
        paired = f"{neuron}__with_{'_and_'.join(name + suffix for name in own)}"
        models[paired] = sources[pair["neuron"]]
        for name, ports in own.items():
            _check_synapse(name, synapses[name], ports, options)
            models[f"{name}{suffix}__with_{neuron if len(own) == 1 else paired}"] = sources[name]
            unpaired.pop(name, None)
    for name, found_synapse in unpaired.items():
        _check_synapse(name, found_synapse, {}, options)
    return models | {name + suffix: sources[name] for name in (*sorted(neurons), *unpaired)}


def generate_nest_target(
    input_path: Paths,
    target_path: str | None = None,
    install_path: str | None = None,
    logging_level: str = "ERROR",
    module_name: str | None = None,
    store_log: bool = False,
    suffix: str = "",
    dev: bool = False,
    codegen_opts: Options = None,
) -> bool:
    """Returns False, which in NESTML says that there were no errors."""
    models = _models([_read(file) for file in _files(input_path)], suffix, codegen_opts or {})
    write_module(Path(install_path or default_folder()), _module_name(module_name or "nestmlmodule"), models)
    return False


def generate_target(input_path: Paths, target_platform: str, *arguments: Any, **keys: Any) -> bool:
    if target_platform.upper() != "NEST":
        raise UnsupportedError(f"NESTML's target platform {target_platform} is not supported")
    return generate_nest_target(input_path, *arguments, **keys)


def _module_name(name: str) -> str:
    if not re.fullmatch(r"\w*module", name, re.ASCII):
        raise InputError(f"a module's name must be an identifier that ends in 'module', unlike {name!r}")
    return name


def _text_and_name(model: str) -> tuple[tuple[str, str], str]:
    is_file = "\n" not in model and ".nestml" in model
    file, text = _read(Path(model)) if is_file else ("the NESTML text", model)
    found = describe_file(file, text, current().settings.file_ms(1))
    return (file, text), next(iter(found["neurons"] | found["synapses"]))


class NESTCodeGeneratorUtils:
    @classmethod
    def generate_code_for(
        cls,
        nestml_neuron_model: str,
        nestml_synapse_model: str | None = None,
        module_name: str | None = None,
        target_path: str = "target",
        post_ports: list[str] | None = None,
        mod_ports: list[str] | None = None,
        codegen_opts: Options = None,
        logging_level: str = "WARNING",
    ) -> tuple[str, ...]:
        """Takes texts or files' names. Returns the names of the module, the neuron and any synapse."""
        text, neuron = _text_and_name(nestml_neuron_model)
        texts, options = [text], dict(codegen_opts or {})
        names = [f"{neuron}_nestml"]
        if nestml_synapse_model:
            text, synapse = _text_and_name(nestml_synapse_model)
            texts.append(text)
            ports = {"post_ports": post_ports, "vt_ports": mod_ports}
            options["neuron_synapse_pairs"] = [{"neuron": neuron, "synapses": {synapse: ports}}]
            names = [f"{neuron}_nestml__with_{synapse}_nestml", f"{synapse}_nestml__with_{neuron}_nestml"]
        module = _module_name(module_name or f"nestml_{uuid.uuid4().hex}_module")
        models = _models(texts, "_nestml", options)
        folder = tempfile.mkdtemp(prefix="spikemux_nestml_")
        atexit.register(shutil.rmtree, folder, ignore_errors=True)
        write_module(Path(folder), module, models)
        return (module, *names)


class NESTTools:
    @classmethod
    def set_nest_verbosity(cls, verbosity: str) -> None:
        set_verbosity(verbosity)
