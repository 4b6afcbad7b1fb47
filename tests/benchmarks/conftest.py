import sys
from pathlib import Path

BENCH = Path(__file__).resolve().parents[2] / "bench"
sys.path += [str(BENCH / name) for name in ("features", "scaling", "suite", "whole_runs")]
