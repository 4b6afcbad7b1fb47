"""The package's modules import each other in one direction."""

import ast
from graphlib import TopologicalSorter
from pathlib import Path

import spikemux


def imports_of(file):
    for node in ast.walk(ast.parse(file.read_text())):
        if isinstance(node, ast.ImportFrom) and node.level > 0:
            module = file.parents[node.level - 1].joinpath(*(node.module or "").split("."))
            for name in node.names:
                places = (module / f"{name.name}.py", module / "__init__.py", module.with_suffix(".py"))
                yield next(each for each in places if each.exists())


def test_no_modules_import_each_other_in_a_circle():
    graph = {file: set(imports_of(file)) for file in Path(spikemux.__file__).parent.rglob("*.py")}
    assert len(list(TopologicalSorter(graph).static_order())) == len(graph) > 50
