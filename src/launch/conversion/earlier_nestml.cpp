#include "launch/conversion/earlier_nestml.hpp"

#include <algorithm>

#include "launch/conversion/edited_models.hpp"
#include "simulator/changes/change_log.hpp"
#include "simulator/changes/edit_text.hpp"
#include "simulator/equations/poisson.hpp"
#include "simulator/model/sections/population_draws.hpp"
#include "simulator/model/sections/sections.hpp"
#include "simulator/model/values/nestml_source.hpp"
#include "simulator/model/values/numbered_lists.hpp"
#include "simulator/nestml/neuron.hpp"
#include "simulator/nestml/synapse.hpp"
#include "simulator/nestml/tokens.hpp"

namespace spikemux::conversion {
namespace {

using launch::Manifest;
using sim::equations::Op;
using sim::equations::Verdict;

/// Those whose model is in NESTML.
std::vector<const toml::table*> defined_sections(const toml::table& document, std::string_view kind) {
  std::vector<const toml::table*> found;
  for (std::size_t at = 0; const toml::table* section = document[kind][at].as_table(); ++at) {
    if ((*section)["model"]["text"]) found.push_back(section);
  }
  return found;
}

void for_edits_that_mention(const StoredText& text, std::string_view word,
                            const std::function<void(const toml::table&)>& visit) {
  sim::LogReader log(sim::best_log_in(text.copy));
  while (const std::optional<sim::LogEntry> entry = log.next()) {
    const std::string_view edit(reinterpret_cast<const char*>(entry->body.data()), entry->body.size());
    if (entry->kind == sim::EntryKind::edit && edit.find(word) != std::string_view::npos)
      visit(sim::parse_edit(entry->body));
  }
}

/// Each once, also from a script's edits, but without the library's, in which nothing was misread.
std::set<sim::nestml::Source> own_texts(const StoredText& text, std::string_view kind) {
  std::set<sim::nestml::Source> sources;
  const auto add_those_of = [&](const toml::table& document) {
    for (const toml::table* section : defined_sections(document, kind)) {
      const toml::node& model = *section->get("model");
      if (!sim::names_library_model(model))
        sources.insert(sim::read_nestml_source({model, "model"}, text.copy));
    }
  };
  add_those_of(text.document);
  for_edits_that_mention(text, "text", add_those_of);
  return sources;
}

double step_ms_of(const StoredText& text) {
  return text.document["simulation"]["step_ms"].value_or(sim::Model().step_ms);
}

std::vector<Verdict> verdicts_of(const StoredText& text) {
  std::vector<Verdict> all;
  for (const auto& each : own_texts(text, "population"))
    all.push_back(sim::nestml::define_neuron(each, step_ms_of(text))->equations->verdict);
  for (const auto& each : own_texts(text, "synapse_type"))
    all.push_back(sim::nestml::define_synapse(each, step_ms_of(text)).verdict);
  return all;
}

/// Such a draw gave NaN, which stopped the run only if plain arithmetic took it to a variable.
bool could_hide_draw(const sim::equations::Program& step, std::size_t position) {
  const sim::equations::Instruction& draw = step.code[position];
  const auto mean = std::ranges::find(step.numbers, draw.a, &sim::equations::Program::Number::slot);
  if (mean != step.numbers.end() && mean->value <= sim::equations::largest_inverted_mean) return false;
  std::vector<bool> is_nan(step.slots);
  is_nan[draw.to] = true;
  for (const sim::equations::Instruction& each : std::span(step.code).subspan(position + 1)) {
    if (each.op == Op::solve) continue;
    const bool passes_on = (each.op >= Op::copy && each.op <= Op::divide) || each.op == Op::multiply_add;
    is_nan[each.to] = passes_on && (is_nan[each.a] || is_nan[each.b] || is_nan[each.c]);
  }
  return std::ranges::none_of(step.outputs, [&](auto slot) { return is_nan[slot]; });
}

/// A script gave the upper bits for a seed that was not its model's.
bool shifts_neurons(const toml::table& document) {
  for (std::size_t at = 0; const toml::table* section = document["population"][at].as_table(); ++at) {
    if ((*section)["params"]["rng_shift"].value_or(0.0) >= 0x1p32) return true;
  }
  return false;
}

}  // namespace

bool has_text_that_is_refused(const StoredText& text, const Manifest& /*manifest*/) {
  return std::ranges::any_of(verdicts_of(text), [](const Verdict& each) { return !each.objection.empty(); });
}

bool has_misread_text(const StoredText& text, const Manifest& /*manifest*/) {
  return std::ranges::any_of(verdicts_of(text), &Verdict::was_misread);
}

bool may_have_missed_bounds(const StoredText& text, const Manifest& manifest) {
  if (own_texts(text, "synapse_type").empty()) return false;
  const auto is_unusual = [](const sim::nestml::Source& source) {
    sim::nestml::Findings unused;
    std::map<std::string_view, int> uses;
    for (const sim::nestml::Line& line : sim::nestml::lines_of(source.text, unused)) {
      for (const sim::nestml::Token& token : line.tokens) ++uses[token.text];
    }
    return uses["not"] > 0 || uses["return"] > uses["function"];
  };
  const bool has_unusual = std::ranges::any_of(own_texts(text, "synapse_type"), is_unusual);
  bool may_have_missed = false;
  const auto judge = [&](const sim::Model& model) {
    for (const sim::SynapseTypeSpec& type : model.synapse_types) {
      const sim::DefinedModel* rule = as_defined(type.model);
      if (rule != nullptr && type.normalization && (has_unusual || rule->compiled.may_have_other_bound))
        may_have_missed = true;
    }
  };
  sim::Model first = text.model(manifest.quirks);
  judge(first);
  after_edits(std::move(first), text, [&](const sim::Model& model, const sim::Edit&) { judge(model); });
  return may_have_missed;
}

bool may_have_lost_large_draws(const StoredText& text, const Manifest& /*manifest*/) {
  return std::ranges::any_of(own_texts(text, "population"), [&](const sim::nestml::Source& source) {
    const auto neuron = sim::nestml::define_neuron(source, step_ms_of(text));
    const sim::equations::Program& step = neuron->equations->step;
    for (std::size_t at = 0; at < step.code.size(); ++at) {
      if (step.code[at].op == Op::poisson && could_hide_draw(step, at)) return true;
    }
    return false;
  });
}

bool clips_on_receive(const StoredText& text, const Manifest& /*manifest*/) {
  return std::ranges::any_of(own_texts(text, "population"), [&](const sim::nestml::Source& source) {
    return !sim::nestml::define_neuron(source, step_ms_of(text))->equations->clipped.empty();
  });
}

bool has_noise_of_another_stream(const StoredText& text, const Manifest& manifest) {
  if (defined_sections(text.document, "population").empty()) return false;
  const sim::Model model = text.model(manifest.quirks);
  return std::ranges::any_of(model.populations, [&](const sim::Population& each) {
    const auto position = static_cast<std::size_t>(&each - model.populations.data());
    return draws_noise(each) &&
           (each.old_first ? *each.old_first != each.neurons.first : each.stream != position);
  });
}

bool has_noise_of_two_seeds(const StoredText& text, const Manifest& manifest) {
  if (!manifest.has_changes()) return false;
  bool shifts = shifts_neurons(text.document);
  for_edits_that_mention(text, "rng_shift", [&](const toml::table& edit) { shifts |= shifts_neurons(edit); });
  return shifts;
}

bool has_padded_arrays(const StoredText& text, const Manifest& manifest) {
  return digest_without_padding(text, manifest).has_value();
}

std::optional<Digest> digest_without_padding(const StoredText& text, const Manifest& manifest) try {
  if (own_texts(text, "population").empty()) return {};
  sim::Model model = text.model(manifest.quirks);
  if (model.digest == manifest.model) return {};
  for (std::size_t at = 0; sim::Population & population : model.populations) {
    const auto params = text.document["population"][at++]["params"];
    for (const auto& [name, list] : sim::numbered_lists(*population.model)) {
      const toml::array* given = params[name].as_array();
      for (std::size_t i = given != nullptr ? given->size() : list.size(); i < list.size(); ++i)
        population.parameters[list[i]->key] = sim::Distribution::constant(list.back()->default_value);
    }
  }
  return sim::model_digest(model) == manifest.model ? std::optional(model.digest) : std::nullopt;
} catch (const InputError&) {  // Whoever opens the run meets that refusal too.
  return {};
}

}  // namespace spikemux::conversion
