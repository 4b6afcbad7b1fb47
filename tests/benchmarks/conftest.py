import sys
from pathlib import Path

BENCH = Path(__file__).resolve().parents[2] / "bench"
sys.path += [str(BENCH / "features"), str(BENCH / "scaling"), str(BENCH / "whole_runs")]
