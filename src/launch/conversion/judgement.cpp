#include "launch/conversion/judgement.hpp"

#include <fmt/format.h>

#include "base/reading.hpp"
#include "launch/conversion/conversion.hpp"
#include "launch/conversion/earlier_conductances.hpp"
#include "launch/conversion/earlier_dopamine.hpp"
#include "launch/conversion/earlier_merges.hpp"
#include "launch/conversion/earlier_nestml.hpp"
#include "launch/conversion/earlier_neurons.hpp"
#include "launch/conversion/earlier_options.hpp"
#include "launch/conversion/earlier_weights.hpp"
#include "launch/conversion/edited_models.hpp"
#include "launch/conversion/mistakes_of_0_10_0.hpp"
#include "launch/conversion/mistakes_of_0_11_0.hpp"
#include "launch/folder/files/model_copy.hpp"
#include "launch/folder/files/spares.hpp"
#include "launch/status/report_file.hpp"
#include "simulator/changes/change_log.hpp"
#include "simulator/changes/changed_model.hpp"
#include "simulator/changes/edit.hpp"
#include "simulator/model/branches/branch_limits.hpp"
#include "simulator/model/branches/copy_mark.hpp"
#include "simulator/model/branches/lineage.hpp"
#include "simulator/model/branches/twin_trains.hpp"
#include "simulator/model/document/document_difference.hpp"
#include "simulator/model/document/gain_parts.hpp"

namespace spikemux::conversion {
namespace {

using launch::Manifest;
using sim::Quirk;

struct FoundOrigin : Manifest {
  Path copy;                                     ///< Of its model.
  std::shared_ptr<launch::ScratchFolder> links;  ///< Holds that, if spares stand in.
};

struct StoredRun {
  const Path& folder;
  const Manifest& manifest;
  const StoredText& text;
  sim::Model model;                   ///< As its release read it.
  std::optional<FoundOrigin> origin;  ///< Judged, if that very run is in its place, or beside this one.

  bool has_scripts_origin() const { return manifest.origins_log || (origin && origin->has_changes()); }

  /// A branch passes on those that it has left alone.
  Positions origins_scripts_gains() const {
    Positions found;
    for (std::size_t at = 0; model.origin && at < model.projections.size(); ++at) {
      const bool is_scripts = has_scripts_origin() || (origin && origin->scripts_gains.contains(at));
      if (is_scripts && model.origin->model.projections[at].gain != 1) found.insert(at);
    }
    return found;
  }
};

sim::Model model_as_run(const StoredText& text, const Manifest& manifest) {
  sim::Model model = text.model(quirks_up_to_0_7_1);
  if (model.digest != manifest.copy_digest.value_or(manifest.model))
    model = text.model(quirks_up_to_0_7_1.with({Quirk::biased_redraws}), model.projections);
  return launch::as_stored(std::move(model), text.copy, manifest);
}

std::optional<FoundOrigin> try_to_judge(const Path& folder, const Path& copy, const Manifest& origin) try {
  return FoundOrigin{judged(folder, copy, origin), copy, nullptr};
} catch (const InputError&) {  // A branch needs no intact origin.
  return {};
}

/// Empty if it cannot be judged even with its spares.
std::optional<FoundOrigin> judged_with_spares(const Path& folder, const Manifest& found) try {
  const Path copy = launch::model_folder(folder);
  std::vector<launch::StoredFile> texts = found.files;  // They are small, and may parse although damaged.
  std::erase_if(texts, [](const launch::StoredFile& file) { return !file.name.ends_with(".toml"); });
  if (launch::find_unusable(copy, texts).empty()) {
    if (auto origin = try_to_judge(folder, copy, found)) return origin;
  }
  auto links = std::make_shared<launch::ScratchFolder>();
  links->path = launch::new_scratch_folder();
  launch::link_model_with_spares(folder, found.files, links->path);
  std::optional<FoundOrigin> origin = try_to_judge(folder, links->path, found);
  if (origin) origin->links = std::move(links);
  return origin;
} catch (const InputError&) {
  return {};
}

struct RunInFolder {
  Path folder;
  Manifest manifest;
};

std::optional<RunInFolder> run_in(const Path& folder, std::uint64_t run) try {
  std::optional<Manifest> found = launch::readable_manifest(folder);
  if (!found) found = launch::spare_manifest(folder);
  if (!found || found->run != run) return {};
  return RunInFolder{folder, *found};
} catch (const InputError&) {  // as for a later format
  return {};
}

std::optional<RunInFolder> found_origin(const Path& own_folder, const Manifest& branch) {
  if (!branch.origin || branch.origins_run == 0) return {};
  for (const Path& folder : {branch.origin->folder, own_folder / branch.origins_place,
                             own_folder / ".." / branch.origin->folder.filename()}) {
    if (auto origin = unless_denied([&] { return run_in(folder, branch.origins_run); })) return origin;
  }
  return {};
}

std::optional<FoundOrigin> judged_origin(const Path& own_folder, const Manifest& branch) {
  const std::optional<RunInFolder> found = found_origin(own_folder, branch);
  if (!found) return {};
  return unless_denied([&] { return judged_with_spares(found->folder, found->manifest); });
}

/// A script numbers the populations of each neuron model, also of one that it has copied and named.
bool has_a_scripts_names(const sim::Model& model) {
  std::map<std::string, int> uses;
  return std::ranges::all_of(model.populations, [&](const sim::Population& each) {
    const std::string stem = each.name.substr(0, each.name.rfind('_'));
    return each.name == fmt::format("{}_{}", stem, ++uses[stem]);
  });
}

bool may_stem_from_old_script(const Path& folder, const Manifest& run) {
  if (run.quirks.has_all(sim::script_quirks)) return true;
  if (run.has_changes()) return began_before_0_8(run);
  if (const auto origin = found_origin(folder, run))
    return may_stem_from_old_script(origin->folder, origin->manifest);
  return run.origin && began_before_0_8(run) && run.has_file(sim::origin_given_name);
}

/// Those of a branch's origin that may be a script's, where no judgement has found a script.
Positions origins_doubtful_gains(const Path& folder, const Manifest& branch, const sim::Model& model) {
  Positions found;
  if (!model.origin || branch.quirks.has_all(sim::script_quirks) || !has_a_scripts_names(model)) return found;
  for (std::size_t at = 0; at < model.projections.size(); ++at) {
    if (model.origin->model.projections[at].gain != 1) found.insert(at);
  }
  return !found.empty() && may_stem_from_old_script(folder, branch) ? found : Positions();
}

bool replaced_a_gain(const sim::Model& model, const Positions& of_script) {
  return undid_a_scripts_weights(model, of_script) || divided_by_an_idle_gain(model, of_script);
}

constexpr std::string_view of_edges = "releases up to 0.5.1 may have misread its edge file";

/// Releases up to 0.5.1 kept the text of their edge files, and model.toml names it even after a conversion.
/// Later ones kept only the rows, which show neither a column nor a unit that was skipped.
bool has_misread_edges(const StoredText& text, const std::function<sim::Model()>& model_as_stored) try {
  const toml::table document = sim::load_document(text.copy / launch::model_name, {});
  const toml::array* projections = document["projection"].as_array();
  const auto has_text = [&](const toml::node& projection) {
    const auto name = projection.at_path("file").value_or(std::string_view());
    return name.ends_with(".csv") && is_there(text.copy / name);
  };
  if (projections == nullptr || std::none_of(projections->begin(), projections->end(), has_text))
    return false;
  const auto rows_of = [](const sim::Projection& each) { return each.file.digest; };
  const sim::Model stored = model_as_stored();
  const sim::Model today = StoredText{document, text.copy}.model(stored.quirks);
  return !std::ranges::equal(today.projections, stored.projections, {}, rows_of, rows_of);
} catch (const InputError&) {
  return true;
}

/// Release 0.7.0 stored no `origins_log`, and took the model that the script had at the end of its record.
bool may_have_model_of_another_step(const StoredRun& run) {
  const Manifest& manifest = run.manifest;
  if (!manifest.origin || manifest.origins_log || !manifest.has_file(sim::origin_given_name)) return false;
  toml::table taken = sim::load_document(run.text.copy / sim::origin_name, {});
  if (!run.origin) {  // A script names populations for their models, and its branch has one text for both
                      // files.
    const sim::Population& first = run.model.populations.front();
    return first.name.starts_with(fmt::format("{}_", first.model->name)) &&
           read_file(run.text.copy / sim::origin_name) == read_file(run.text.copy / sim::origin_given_name);
  }
  if (!run.origin->has_changes()) return false;
  const Path& copy = run.origin->copy;
  const sim::ChangedModel right = sim::changed_model(copy, manifest.origin->step);
  toml::table wanted = sim::parse_document(right.text, copy, {});
  for (const auto& idle : right.idle_gains) {  // which another row judges
    for (toml::table* each : {&taken, &wanted}) (*each)["projection"][idle.first].as_table()->erase("gain");
  }
  for (toml::table* projection : sim::sections_of(wanted, "projection")) {
    sim::split_gain(*projection);  // That release wrote a script's gain as the whole gain.
    if (toml::node* script = projection->get(sim::gain_script_key))
      sim::move_into(*projection, "gain", *script);
    projection->erase(sim::gain_script_key);
    sim::join_gain(*projection);
  }
  return taken != wanted;
}

bool had_extreme_conductances(const StoredRun& run) {
  KnownFans known;
  bool found = has_extreme_conductances(run.model, known) ||
               (run.model.origin && has_extreme_conductances(run.model.origin->model, known));
  if (run.manifest.has_changes()) {
    after_edits(run.model, run.text, [&](const sim::Model& model, const sim::Edit& /*edit*/) {
      found = found || has_extreme_conductances(model, known);
    });
  }
  return found;
}

constexpr std::string_view of_conductances =
    "in releases up to 0.7.1, the errors of iaf_cond_exp may have passed their bound under input as strong "
    "as this model's";
constexpr std::string_view of_trains =
    "in release 0.8.0, a branch that changed one Poisson twin shifted the train of another";
constexpr std::string_view of_doubtful_gains =
    "in releases up to 0.8.0, a branch's gain may have replaced one that stood for a script's weights";

struct Mistake {
  std::string_view reason;
  bool (*has_touched)(const StoredRun&);
};

constexpr Mistake mistakes[] = {
    {of_edges,
     [](const StoredRun& run) {
       return run.manifest.earlier_results.empty() && has_misread_edges(run.text, [&] { return run.model; });
     }},
    {"release 0.7.0 may have given this branch the model that its origin's script had at another step",
     may_have_model_of_another_step},
    {"in releases up to 0.7.1, a branch's gain undid the weights that its origin's script had set",
     [](const StoredRun& run) { return undid_a_scripts_weights(run.model, run.origins_scripts_gains()); }},
    {"in releases up to 0.7.1, a branch of a script's run divided learned weights by a gain that they never "
     "had",
     [](const StoredRun& run) { return divided_by_an_idle_gain(run.model, run.origins_scripts_gains()); }},
    {"in releases up to 0.7.1, a branch that changed a gain's factor or its set lost the other",
     [](const StoredRun& run) {
       return run.manifest.has_file(sim::origin_name) && !run.has_scripts_origin() &&
              lost_part_of_a_gain(sim::load_document(run.text.copy / sim::origin_name, {}),
                                  run.text.document);
     }},
    {"in releases up to 0.7.1, a rescale was ignored unless a branch began at its time",
     [](const StoredRun& run) { return ignores_a_rescale(run.model); }},
    {"in releases up to 0.7.1, two of its populations got the same random numbers",
     [](const StoredRun& run) { return shares_random_numbers(run.model); }},
    {of_conductances, had_extreme_conductances},
};

sim::Quirks quirks_of_edits(const StoredRun& run) {
  sim::Quirks found;
  bool has_new_weights = false;
  const sim::Model model =
      after_edits(run.model, run.text, [&](const sim::Model& edited, const sim::Edit& edit) {
        found = found.with(quirks_of_neurons(edited, edit.renewal()));
        has_new_weights = has_new_weights || edit.needs_build();
      });
  // Only the last weights, since drawing them may take seconds.
  if (has_new_weights && rounded_small_weights(model)) found.add(Quirk::rounded_weights);
  return found;
}

/// The quirks that matter to the run although its digest is the same without them.
sim::Quirks quirks_of_drawn_values(const StoredRun& run) {
  sim::Quirks found = quirks_of_neurons(run.model);
  if (run.model.origin) found = found.with(quirks_of_neurons(run.model.origin->model));
  if (run.manifest.has_changes()) found = found.with(quirks_of_edits(run));
  if (!run.manifest.has_changes() && missed_multapses(run.model)) found.add(Quirk::missed_multapses);
  if (rounded_small_weights(run.model)) found.add(Quirk::rounded_weights);
  return found;
}

enum class Bias : std::uint8_t { none, unknown, sure };

/// The digest tells only of the run's own first model. For the log and the origins, the report may.
Bias bias_of_redraws(const StoredRun& run) {
  const Manifest& manifest = run.manifest;
  if (run.model.quirks.has(Quirk::biased_redraws)) return Bias::sure;
  if (!quirks_of_origins(run.text.copy, manifest, run.model.quirks.with({Quirk::biased_redraws}))
           .has(Quirk::biased_redraws) &&
      !(manifest.has_changes() && has_nested_redraw_in_log(run.text.copy)))
    return Bias::none;
  const sim::Model biased =
      run.text.model(run.model.quirks.with({Quirk::biased_redraws}), run.model.projections);
  if (biased.digest != manifest.copy_digest.value_or(manifest.model)) return Bias::none;
  const std::optional<launch::Ending> ending = launch::read_ending(run.folder);
  if (ending && ending->release == "0.7.0") return Bias::sure;
  const bool is_first_command = ending && ending->first_step == manifest.origin.value_or(Origin()).step;
  return is_first_command ? Bias::none : Bias::unknown;
}

constexpr std::string_view between_reasons = "; ";

void add_reason(std::string_view reason, bool needs_acceptance, Manifest& manifest) {
  if (manifest.earlier_results.find(reason) != std::string::npos) return;
  manifest.earlier_results.append(manifest.earlier_results.empty() ? "" : between_reasons).append(reason);
  manifest.awaits_acceptance |= needs_acceptance;
}

std::string reason_of(const sim::QuirkText& quirk) {
  return fmt::format("in releases up to 0.7.1, {}", quirk.effect);
}

void add_mistakes_up_to_0_7_1(const Path& folder, const StoredText& text,
                              const std::optional<FoundOrigin>& origin, Manifest& manifest) {
  constexpr std::string_view of_redraws = "0.7.0 drew biased values from a redraw inside a redraw";
  const Manifest stored = manifest;
  const StoredRun run = {folder, stored, text, model_as_run(text, stored), origin};
  const auto is_origins = [&](std::string_view reason) {
    return run.origin && run.origin->earlier_results.find(reason) != std::string::npos;
  };

  const bool is_of_script = stored.has_changes() || run.has_scripts_origin() ||
                            (run.origin && run.origin->quirks.has_all(sim::script_quirks));
  const sim::Quirks meant = is_of_script ? sim::script_quirks : sim::Quirks();
  const sim::Quirks wrong = quirks_that_matter(text, run.model, stored.copy_digest.value_or(stored.model))
                                .with(quirks_of_origins(text.copy, stored, quirks_up_to_0_7_1))
                                .with(quirks_of_drawn_values(run))
                                .without(meant.with({Quirk::biased_redraws}));
  manifest.quirks = wrong.with(meant);
  for (const sim::QuirkText& each : sim::quirk_texts) {
    if (wrong.has(each.quirk) || is_origins(reason_of(each))) add_reason(reason_of(each), true, manifest);
  }

  // Release 0.7.1 has promised that runs with biased redraws go on unasked.
  const Bias bias = bias_of_redraws(run);
  if (bias == Bias::sure) manifest.quirks.add(Quirk::biased_redraws);
  if (bias == Bias::sure || is_origins(of_redraws)) add_reason(of_redraws, false, manifest);
  if (bias == Bias::unknown)
    add_reason(fmt::format("{}, and nothing shows whether it began this run", of_redraws), true, manifest);

  for (const Mistake& mistake : mistakes) {
    if (is_origins(mistake.reason) || mistake.has_touched(run)) add_reason(mistake.reason, true, manifest);
  }
  if (is_origins(of_doubtful_gains) ||
      replaced_a_gain(run.model, origins_doubtful_gains(folder, manifest, run.model)))
    add_reason(of_doubtful_gains, true, manifest);
  manifest.scripts_gains = run.origins_scripts_gains();
  std::erase_if(manifest.scripts_gains, [&](std::size_t at) {
    return replaced_a_gain(run.model, {at}) ||
           (run.model.projections[at].gain == 0 && run.model.origin->model.projections[at].gain != 0);
  });
}

bool has_iaf_cond_exp(const toml::table& document) {
  const toml::array* populations = document["population"].as_array();
  return populations != nullptr &&
         std::any_of(populations->begin(), populations->end(),
                     [](const toml::node& each) { return each.at_path("model") == "iaf_cond_exp"; });
}

/// For a run that 0.8.0 has begun or judged. Its judgement of conductances missed hubs.
void add_mistakes_of_0_8_0(const Path& folder, const StoredText& text,
                           const std::optional<FoundOrigin>& origin, Manifest& manifest) {
  const Manifest stored = manifest;
  for (const std::string_view reason : {of_conductances, of_trains, of_doubtful_gains}) {
    if (origin && origin->earlier_results.find(reason) != std::string::npos)
      add_reason(reason, true, manifest);
  }
  const auto model = [&] { return launch::as_stored(text.model(stored.quirks), text.copy, stored); };
  if (stored.origin && may_stem_from_old_script(folder, stored)) {
    if (const sim::Model own = model(); replaced_a_gain(own, origins_doubtful_gains(folder, stored, own)))
      add_reason(of_doubtful_gains, true, manifest);
  }
  if (began_before_0_8(stored)) {
    if (has_iaf_cond_exp(text.document) && had_extreme_conductances({folder, stored, text, model(), origin}))
      add_reason(of_conductances, true, manifest);
    return;
  }
  const toml::table origins_text = sim::load_document(text.copy / sim::origin_name, {});
  const bool has_lost_old_origin = !origin && !origins_text.contains(sim::copy_mark_key);
  if (has_lost_old_origin && has_iaf_cond_exp(text.document) &&
      has_extreme_conductances(model().origin->model))
    add_reason(of_conductances, true, manifest);
  if (sim::has_shifted_train(origins_text, stored.quirks, text.document, stored.origin.value().step))
    add_reason(of_trains, true, manifest);
}

/// For a run that 0.8.0 or 0.8.1 has begun. They took a script's idle gain out of a stepless origin's model,
/// but not out of the values of its checkpoint.
void add_mistakes_of_0_8_1(const Path& folder, const StoredText& text,
                           const std::optional<FoundOrigin>& origin, Manifest& manifest) {
  constexpr std::string_view reason =
      "in releases 0.8.0 and 0.8.1, a branch of a script's old branch without steps divided learned weights "
      "by a gain";
  const Manifest stored = manifest;
  if (!stored.origin || began_before_0_8(stored) || !may_stem_from_old_script(folder, stored)) return;
  const sim::Model model = launch::as_stored(text.model(stored.quirks), text.copy, stored);
  const bool is_of_script = stored.quirks.has_all(sim::script_quirks) || has_a_scripts_names(model);
  const toml::table origins_text = sim::load_document(text.copy / sim::origin_name, {});
  const auto was_divided = [&](std::size_t at) {
    return learns(model.synapse_types[model.projections[at].type]) &&
           model.origin->model.projections[at].gain != 1 && !origins_text["projection"][at]["gain"];
  };
  bool is_touched = false;
  for (std::size_t at = 0; at < model.projections.size(); ++at) is_touched = is_touched || was_divided(at);
  if ((is_of_script && is_touched) || (origin && origin->earlier_results.find(reason) != std::string::npos))
    add_reason(reason, true, manifest);
}

/// Releases 0.8.0 to 0.8.2 judged the text of an old edge file with a reader that skipped columns and units.
void add_skipped_edge_text(const StoredText& text, const std::optional<FoundOrigin>& origin,
                           Manifest& manifest) {
  const Manifest stored = manifest;
  const auto has_rows = [](const launch::StoredFile& file) {
    return file.name.find("edges") != std::string::npos;
  };
  if (std::ranges::none_of(stored.files, has_rows) ||
      stored.earlier_results.find("edge file") != std::string::npos)
    return;
  if ((origin && origin->earlier_results.find(of_edges) != std::string::npos) ||
      has_misread_edges(text, [&] { return text.model(stored.quirks); }))
    add_reason(of_edges, true, manifest);
}

bool was_merged_wrongly(const StoredText& text) try {
  const auto stored = [&](const char* name) { return sim::load_document(text.copy / name, {}); };
  return lost_a_set_stimulus(
      {stored(sim::origin_given_name), stored(sim::origin_name), stored(sim::given_name), text.document});
} catch (const InputError&) {  // The record can be read without those texts.
  return false;
}

bool reversed_learned_weights(const StoredText& text, const Manifest& manifest) try {
  const toml::array* types = text.document["synapse_type"].as_array();
  const auto is_bounded = [](const toml::node& type) {
    return type.at_path("model").value_or(std::string_view()).starts_with("stdp_synapse");
  };
  if (types == nullptr || std::none_of(types->begin(), types->end(), is_bounded)) return false;
  const sim::Model model = launch::as_stored(text.model(manifest.quirks), text.copy, manifest);
  if (!model.origin || model.origin->step == 0) return false;
  for (std::size_t type = 0; type < model.synapse_types.size(); ++type) {
    if (sim::reverses_weights(model.origin->model, model, type)) return true;
  }
  return false;
} catch (const InputError&) {  // Whoever goes on with the run meets that refusal too. Readers must not.
  return false;
}

void add_mistakes_of_branches(const StoredText& text, const std::optional<FoundOrigin>& origin,
                              Manifest& manifest) {
  constexpr std::string_view of_merges =
      "releases up to 0.8.2 may have undone its origin's --set, as a branch took a stimulus for a new one";
  constexpr std::string_view of_signs =
      "releases up to 0.8.2 let a branch give learned weights a Wmax of the other sign";
  if (!manifest.origin) return;
  const auto is_origins = [&](std::string_view reason) {
    return origin && origin->earlier_results.find(reason) != std::string::npos;
  };
  if (is_origins(of_merges) || (manifest.has_file(sim::origin_given_name) && was_merged_wrongly(text)))
    add_reason(of_merges, true, manifest);
  if (is_origins(of_signs) || reversed_learned_weights(text, manifest)) add_reason(of_signs, true, manifest);
}

/// Earlier releases had no modulators.
void add_mistakes_of_0_9_0(const StoredText& text, const std::optional<FoundOrigin>& origin,
                           Manifest& manifest) {
  constexpr std::string_view reason =
      "in release 0.9.0, a script's change to synapses shifted the dopamine weights";
  if (!has_a_modulator(text)) return;
  if ((origin && origin->earlier_results.find(reason) != std::string::npos) ||
      (manifest.has_changes() && settled_a_modulator(text)))
    add_reason(reason, true, manifest);
}

bool may_have_mistakes_up_to_0_9_0(const Manifest& manifest) {
  if (manifest.judged_for == 4) return manifest.has_changes() || manifest.origin;
  return manifest.judged_for < 4 &&
         (manifest.judged_for == 0 || began_before_0_8(manifest) || manifest.origin);
}

void add_mistakes_up_to_0_9_0(const Path& folder, const StoredText& text,
                              const std::optional<FoundOrigin>& origin, Manifest& manifest) {
  if (manifest.judged_for == 0) add_mistakes_up_to_0_7_1(folder, text, origin, manifest);
  if (manifest.judged_for == 1) add_mistakes_of_0_8_0(folder, text, origin, manifest);
  if (manifest.judged_for == 1 || manifest.judged_for == 2)
    add_mistakes_of_0_8_1(folder, text, origin, manifest);
  if (manifest.judged_for > 0 && manifest.judged_for < 4) add_skipped_edge_text(text, origin, manifest);
  if (manifest.judged_for < 4) add_mistakes_of_branches(text, origin, manifest);
  if (manifest.judged_for == 4) add_mistakes_of_0_9_0(text, origin, manifest);
}

bool has_touched(const ModelMistake& mistake, const StoredText& text, const Manifest& manifest) try {
  return mistake.has_touched(text, manifest);
} catch (const InputError&) {  // Whoever goes on with the run meets that refusal too. Readers must not.
  return false;
}

void add_those_of(std::span<const ModelMistake> listed, const StoredText& text,
                  const std::optional<FoundOrigin>& origin, Manifest& manifest) {
  const Manifest stored = manifest;
  for (const ModelMistake& mistake : listed) {
    const bool is_origins = origin && origin->earlier_results.find(mistake.reason) != std::string::npos;
    if (is_origins || has_touched(mistake, text, stored)) add_reason(mistake.reason, true, manifest);
  }
}

void add_mistakes_of_0_10_0(const StoredText& text, const std::optional<FoundOrigin>& origin,
                            Manifest& manifest) {
  const std::optional<Digest> digest = digest_without_padding(text, manifest);
  add_those_of(mistakes_of_0_10_0(), text, origin, manifest);
  if (digest) manifest.copy_digest = digest;
}

}  // namespace

void add_reasons_of(const Manifest& other, Manifest& manifest) {
  for (std::string_view rest = other.earlier_results; !rest.empty();) {
    const std::string_view reason = rest.substr(0, rest.find(between_reasons));
    add_reason(reason, false, manifest);
    rest.remove_prefix(std::min(rest.size(), reason.size() + between_reasons.size()));
  }
}

Positions doubtful_gains(const Path& folder, const Manifest& manifest, const sim::Model& model) {
  Positions found = origins_doubtful_gains(folder, manifest, model);
  std::erase_if(found, [&](std::size_t at) { return replaced_a_gain(model, {at}); });
  found.insert(manifest.doubtful_gains.begin(), manifest.doubtful_gains.end());
  return found;
}

void add_mistakes(const Path& folder, const StoredText& text, Manifest& manifest) {
  // Only once, since that judges the whole chain of origins.
  const std::optional<FoundOrigin> origin = judged_origin(folder, manifest);
  if (may_have_mistakes_up_to_0_9_0(manifest)) add_mistakes_up_to_0_9_0(folder, text, origin, manifest);
  if (manifest.judged_for <= 5) add_mistakes_of_0_10_0(text, origin, manifest);
  if (manifest.judged_for <= 6) add_those_of(mistakes_of_0_11_0(), text, origin, manifest);
  manifest.judged_for = launch::known_mistakes;
}

}  // namespace spikemux::conversion
