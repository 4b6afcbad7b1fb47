"""Drawn lists of synapse types, through whole and brief checkpoints, other layouts and a branch."""

from seeds import seeds

PARAMETERS = {
    "static_synapse": [""],
    "tsodyks2_synapse": ["", "", "U = 0.2, tau_fac = 20.0", "tau_rec = 30.0"],
    "stdp_pl_synapse_hom": ["", "", "lambda = 0.05", "Kplus = 1.0, tau_plus = 8.0"],
}
NEURONS = {"iaf_psc_exp": 150.0, "iaf_psc_alpha": 60.0, "iaf_psc_delta": 1.5, "iaf_cond_exp": 8.0}
NEURONS |= {"iaf_psc_exp_multisynapse": 150.0, "iaf_psc_alpha_multisynapse": 60.0, "izhikevich": 1.5}


def draw_types(draw):
    """Equal and unequal ones, chains of copies, and some that no projection may use."""
    models = {"static_synapse": "static_synapse"}
    text = ""
    for number in range(draw.randint(2, 7)):
        name = f"type{number}"
        if number > 0 and draw.random() < 0.6:
            original = draw.choice(list(models)[1:])
            models[name] = models[original]
            text += f'[[synapse_type]]\nname = "{name}"\ncopy_of = "{original}"\n'
        else:
            models[name] = draw.choice([*PARAMETERS, "tsodyks2_synapse"])
            text += f'[[synapse_type]]\nname = "{name}"\nmodel = "{models[name]}"\n'
        if parameters := draw.choice(PARAMETERS[models[name]]):
            text += f"params = {{ {parameters} }}\n"
    excluded = draw.choice([None, None, "stdp_pl_synapse_hom", "all"])
    usable = [
        name for name, model in models.items() if excluded not in (model, "all") and draw.random() < 0.7
    ]
    return text, usable or ["static_synapse"]


def draw_model(draw):
    text, usable = draw_types(draw)
    populations = [draw.choice(list(NEURONS)) for _ in range(2)]
    for number, model in enumerate(populations):
        own = "I_e = 9.0" if model == "izhikevich" else "I_e = 600.0"
        own += ", tau_syn = [2.0, 0.4, 5.0]" if model.endswith("multisynapse") else ""
        text += f"""
            [[population]]
            name = "p{number}"
            size = {draw.choice([3, 20, 70])}
            model = "{model}"
            params = {{ {own}, V_m = {{ distribution = "uniform", min = -70.0, max = -56.0 }} }}
            """
    for _ in range(draw.randint(2, 7)):
        target = draw.randrange(2)
        text += f"""
            [[projection]]
            source = "p{draw.randrange(2)}"
            target = "p{target}"
            rule = "fixed_indegree"
            indegree = {draw.choice([0, 1, 4, 4])}
            synapse_type = "{draw.choice(usable)}"
            receptor_type = {draw.randint(1, 3) if populations[target].endswith("multisynapse") else 0}
            weight = {NEURONS[populations[target]] * draw.choice([1, 0.7])}
            delay = {draw.choice([0.5, 1.0, 4.0])}
            """
    return f"[simulation]\nduration_ms = 100\nseed = {draw.randrange(1000)}\n{text}"


def draw_layout(draw):
    return (
        *("--processes", draw.randint(1, 3), "--threads", draw.choice([1, 2, 5])),
        *("--compression", draw.choice(["auto", "auto", "on", "off"]), "--checkpoint-every", 7),
        *("--weights-every", draw.choice(["checkpoint", 20, 20, 1000])),
    )


@seeds(40, sanitized=8)
def test_any_list_of_types_gives_the_references_record(lab, draw):
    model = lab.path / "model.toml"
    model.write_text(draw_model(draw))
    lab.call("run", model, "--out", "run", "--audit", "--duration", 45.3, *draw_layout(draw))
    lab.call("resume", "run", "--duration", 70, *draw_layout(draw))
    assert lab.report()["first_step"] == 453
    lab.call("branch", "run", "--out", "branch", "--duration", 100, *draw_layout(draw))
    lab.call("resume", "run", "--duration", 100, *draw_layout(draw))
    lab.check(model=model)
    lab.call("compare", "run", "branch")
    assert lab.report("branch").get("weights_digest") == lab.report().get("weights_digest")
