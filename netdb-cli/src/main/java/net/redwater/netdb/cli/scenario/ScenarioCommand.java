package net.redwater.netdb.cli.scenario;

import picocli.CommandLine.Command;

/** The parent of the testbed's commands. */
@Command(
        name = "scenario",
        description = "Run a network under load and faults, and check every answer.",
        subcommands = {
            ScenarioRunCommand.class,
            ScenarioSimulateCommand.class,
            ScenarioExploreCommand.class,
            ScenarioBenchmarkFloodfillCommand.class,
            ScenarioBenchmarkGatewayCommand.class,
            ScenarioBenchmarkHostingCommand.class,
            ScenarioBenchmarkInterfacesCommand.class,
            ScenarioBenchmarkMemoryCommand.class,
            ScenarioBenchmarkJoinCommand.class,
            ScenarioRunHostCommand.class,
            ScenarioGrindCommand.class,
            ScenarioMergePublishesCommand.class,
            ScenarioCheckHostCommand.class,
            ScenarioMergeReportsCommand.class,
        })
public final class ScenarioCommand {}
